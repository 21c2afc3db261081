# A fork of a block whose payments had expired gave a needless gap

**Found by.** [Seeds 112005937 and 112007282 of the store's model](../outside-checks/last-runs.md#the-stores-model) at `2f51fccb`.

**How it showed.** A payment to somebody else was confirmed, and expired. A fork dropped its block, and the node restarted. When the new branch listed it again, the shop got `missed-payments`, though the node had had it.

**Cause.** The shops' log notes each payment that leaves the pool unconfirmed. For a confirmed one, only its block's record shows that the pool had it, and the fork removed that.

**Fix.** A rollback writes the same note for each payment of the dropped blocks that has left the pool. It covers only those for which the running node would have reported no gap either.

**Cost.** One more pass over the ring of expired ids for each step of a rollback, and one small item for each such payment.

**Test.** `StoreModel.NoGapFollowsAForkOfASnapshotAndAPowerCut`.

## Left open

That fix failed on the second seed, where the kill comes after the ledger has dropped the blocks, and before the notes are on disk. Memory has only hashes of those ids, so the notes can't be written before the ledger has read them back.
Two other cures were weighed, and not built. Reading the blocks first, and syncing the notes before the rollback, makes a fork wait for the shops' log, which may have no room. Noting every confirmed payment as it leaves costs a shop an item for each payment on the network.

The gap was needless, but hid nothing. It went when blocks came to [bring their payments](../engine.md#the-tables).

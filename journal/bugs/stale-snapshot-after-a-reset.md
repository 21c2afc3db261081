# After a forced reset and block 1, a stale snapshot was taken

**Found by.** [An outside check of the last cures](../outside-checks/last-cures.md).

**How it showed.** Damage reset a ledger. The chain posted block 1, and then a snapshot with no `parent` that it had made for the old ledger. Funded payers got `unfunded`.

**Cause.** Such snapshots were refused only while the ledger had no block.

**Fix.** The note of the loss has the height that was lost. They are refused until the ledger is back there. Whatever was made for the old ledger is harmless from then on.
If the damage hides the height too, a snapshot that names its parent ends the refusal, and so does a block that is dated after the node's start. At first such a snapshot always ended it, and an outside check got a stale one in after a lower one.

An honest snapshot with no `parent` was refused after any damage. [The spares](damage-cost-the-whole-ledger.md) cure that, unless both copies are hit. Then no rule can.
Take two chains, of which one had an account A in the lost record, and the other never had A. The first's snapshot of what has changed since, and the second's of every account, can be the same bytes, and so can the two disks. To take the first calls A unfunded.

**Cost.** None.

**Test.** `test_such_a_snapshot_is_refused_until_the_ledger_is_back_at_its_height`.

If the damage has hidden the old height and blocks have no `time`, nothing ended the refusal but a snapshot from zeros. It now also ends once the new ledger has forgotten its first block, which takes 100 blocks and 80 minutes.
Ending it at the first block without `catching_up` would trust a mark that a replaying chain may leave out. `Branches.BlocksWithNoTimeMakeUpALoss…` holds this.

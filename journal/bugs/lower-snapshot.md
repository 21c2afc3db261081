# A lower snapshot turned a paid sale into a replaced one

**Found by.** A tester of the fixes for snapshots, on real nodes.

**How it showed.** A snapshot confirmed a sale, and the chain then forked inside it. The new snapshot had a lower height, and the sale was too old for its list. After a gap, the stream ended with `replaced`, though both branches had the sale.

**Cause.** An expired sale notes a height at which its nonce was unspent, and only a snapshot above that leaves its fate in doubt. That height was one of the dropped branch.

**Fix.** A fork lowers that height to its own. It costs one pass over the followed payments at each reorganisation.

A tester of the fix killed the node during the fork, and the bug came back. A start noticed only forks below the block that the notes name. An `expired` event now moves that mark up.

A tester of the clients then did the same to a sale that was still `confirmed`. The height of the fork was only in memory, and a crash lost it.
That state is gone. The node now assumes the deepest fork that its ledger could have taken.
The cost: if the new branch's first block spends an expired sale's nonce, and the ledger still keeps any snapshot, the sale ends as `expired` and not as `replaced`.

A sale that a dropped block had replaced had [the same fault](replaced-through-a-snapshot.md).

That tester also found that [a fork from an old block hid a gap](fork-from-an-old-block.md).

**Test.** `OneSale.ItIsNotReplacedByASnapshotBelow…` and `OneSale.ItIsNotReplacedByALowerSnapshotThoughACrashFollowsTheFork`.

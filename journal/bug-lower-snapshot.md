# A lower snapshot turned a paid sale into a replaced one

**Found by.** A tester of the fixes for snapshots, on real nodes.

**How it showed.** A snapshot confirmed a sale, and the chain then forked inside it. The new snapshot had a lower height, and the sale was too old for its list. After a gap, the stream ended with `replaced`, though both branches had the sale.

**Cause.** An expired sale notes a height at which its nonce was unspent, and only a snapshot above that leaves its fate in doubt. That height was one of the dropped branch.

**Fix.** A fork lowers that height to its own. It costs one pass over the followed payments at each reorganisation.

**Still open.** A block that came with `catching_up` counts as new when it came. So a second snapshot from such a block gives no second gap, nor does the first after an upgrade. No cure has been tried. `KnownIssue.ASecondSnapshotFromAnOldBlockIsAGapToo` shows it.

**Test.** `OneSale.ItIsNotReplacedByASnapshotBelow…`.

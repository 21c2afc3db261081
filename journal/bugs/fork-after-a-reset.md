# A fork after a reset of the ledger hid a sale with no gap

**Found by.** A tester of the store, on real nodes.

**How it showed.** A ledger was reset, and the chain posted its old blocks. 15 minutes later, a snapshot forked from one that was 75 minutes old. It paid the shop, whose stream said nothing.

**Cause.** Blocks counted as old only after an absence, and a reset wiped the note of any absence.

**Fix.** After a reset, every block counts as old until the chain calls one its newest. The note of that is on disk.

**Cost.** The node can't tell their true age. So a snapshot soon after a fork from one of them may be a needless gap.

**Test.** `OneSale.ASnapshotFromABlockThatRefilledAResetLedgerIsAGap`.

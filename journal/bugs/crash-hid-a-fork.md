# A crash after a rollback hid a gap

**Found by.** A tester of a fix, on real nodes.

**How it showed.** A sale was confirmed. 72 minutes later the chain posted a snapshot with zeros as its parent, and the node was killed during the post or just after it. The sale ended as `expired`, with no gap. A node that had begun with block 1 did the same without a crash.

**Cause.** Only a note in the events says that an absence counts from the fork, and it is written after the rollback. A rollback of block 1 made no such note.

**Fix.** The notes name the ledger's newest block, its oldest, and its last snapshot. A start that finds the newest gone makes the note again. Every rollback makes one.

**Cost.** 40 bytes a note, and no more writes. After such a crash, or once block 1 is dropped, a snapshot may be a needless gap.

**Test.** `ShopEvents.ASnapshotInPlaceOfTheFirstOneIsAGapThough…`, `OneSale.ASnapshotInPlaceOfBlockOneIsAGap`, `OneSale.AnAbsenceCountsFromTheFork…` and `OneSale.ACrashAfterAShallowRollback…`.

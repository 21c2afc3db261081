# A snapshot of one block turned a paid sale into a replaced one

**Found by.** A tester of the fixes, on real nodes.

**How it showed.** A node was away for 75 minutes. The chain's only block in that time confirmed a sale, too long ago for a snapshot to list it. The sale's events ended `expired`, `replaced`, with no gap.

**Cause.** The ledger knew a snapshot only by the heights that it skipped. This one skipped none.

**Fix.** A block that is posted as a snapshot is one, whatever its height. Its record on disk says so.

**Cost.** Such a snapshot can be a needless gap, like any other. So a chain must no longer set the flag on plain blocks, as one test did. Older versions can't read its record.

**Test.** `OneSale.ASnapshotOfOneBlock…`.

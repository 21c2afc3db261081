# A fork from an old block hid a gap

**Found by.** A tester of the fixes for snapshots.

**How it showed.** After hours away, a node took an old block and then a snapshot, which was a gap. A second snapshot forked from the old block. It could hide other sales, and the shop got no new gap.

**Cause.** After a fork, the node counted its absence from the minute in which it took the shared block. That block may have been hours old by then.

**Fix.** When the chain says that the ledger is current, the events note the height below which blocks may have been old, and when the absence began. A fork below that height brings the absence back.
A folder from a version that kept no notes counts as long absent.

The cost is a needless gap, for a snapshot that comes after such a fork or upgrade. Absences that are under 65 minutes apart count as one.
A version that kept the other notes did not keep this one. So a fork from a block that it took can still hide a gap, for 65 minutes after the upgrade.

**Test.** `ShopEvents.ASecondSnapshotFromAnOldBlockIsAGapToo`, and the three tests after it.

# A fork inside a recent snapshot could not be followed

**Found by.** A tester of a fix, on real nodes.

**How it showed.** After hours away, a node took a snapshot and 130 blocks. The chain forked inside the snapshot, and every parent got `409`.

**Cause.** Such a fork goes back to the block that the snapshot builds on. That block was old, so the ledger had forgotten it.

**Fix.** The ledger keeps that block's file for as long as the snapshot's.

**Cost.** One more file on disk, for about 80 minutes.

**Test.** `Branches.TheBlockThatASnapshotBuildsOnIsKept…`.

# Three faults in a row could pass for damage, and stop a node

**Found by.** The unit test `ReorganisationModel`.

**How it showed.** `ReorganisationModel` failed in about one run of fifty on a busy machine, at `3fb37f5` too. In some runs it said that `ledger-accounts` was damaged. In others the ledger came back on a dropped branch.

**Cause.** A file's header has two marks, and only the older one is ever overwritten. But after a failed sync, the newer one may be in the page cache alone.
If the disk still had a torn mark in its place, the next write went to the only good one. A power failure could then tear that too.

The dropped branch was the test's fault. A node syncs its folder when it starts, and the test did not.

**Fix.** A file that has been recovered writes its newer mark again, and syncs it before it touches the other. That is one write of 16 bytes. The test now syncs the folder as the node does.

**Test.** `RecordFile.OutlivesATornMarkAFailedSyncAndAnotherTornMark`.

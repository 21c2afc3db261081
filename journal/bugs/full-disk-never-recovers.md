# A node whose disk had filled never started again

**Found by.** The review of `3fb37f5`.

**How it showed.** The pool filled a small disk, and the node stopped. A day later everything in the pool had expired, yet each start failed.

**Cause.** For ten minutes after a start nothing was deleted, in case the clock was wrong. And a segment could be deleted only after a new manifest was written, which needs room.

**Fix.** The pool no longer fills a disk. It leaves a reserve of 64 MiB, or a quarter of a smaller disk. With under twice that free, the disk is *short*, and wallets are refused with `pool-full`.
At the reserve itself the node takes no more from peers, and is not `ready`. It goes on by itself when entries expire or room is made.

On a short disk, expiry is final at once. With under a quarter of the reserve free, a start frees room without needing any: it renames each expired segment to a name that holds the new horizon, empties it, and only then writes the manifest.

The cost falls on a node that has both a short disk and a clock that is ahead. It loses its pool at once, where it would only have set it aside. [Its own payments are kept apart](wrong-clock-took-own-payments.md).

**Test.** The `FullDisk` tests in tests/store/disk_space_test.cpp, and `Admission.WalletsAreRefusedOnAShortDiskWhilePeersStillFit`.

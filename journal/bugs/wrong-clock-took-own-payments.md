# A wrong clock still took acknowledged payments in four ways

**Found by.** Not recorded.

**How it showed.** A payment that had left the outbox was deleted before it had expired, if the clock was ahead and one more thing was true:

- The node started on a disk with no room at all.
- The disk was short, and [the reserve](holes-in-the-reserve.md) had left the payment out.
- The clock was already ahead when the pool took the payment, so nothing had jumped.
- A flood ended the clock's probation early.

**Cause.** The pool had the only copy, and the pool must give up its room by the wall clock. The reserve made a copy at the last moment, which takes a reason for doubt, and room.

**Fix.** The copy is now made at the first moment. Before a wallet is told, its payment is also synced to [the archive](../../src/store/records/outbox.hpp): files that only grow, and are deleted whole.
A file goes when the wall clock calls all its payments expired, and the node has run for 70 minutes since the last of them came. Running time comes from the monotonic clock, and adds up across restarts.
After a start, and when the clock goes back, the node sends again whatever is missing from both the pool and the outbox. The reserve is gone, and the pool no longer waits for anybody before it deletes.

The archive also replaces the outbox's claims. A rewrite of the outbox used to copy millions of them while wallets waited.

It costs a second sync for each batch of payments, beside the first. Own payments take twice the disk, and the copies stay for 71 minutes of running time: about 4 GB at 3,000 a second.
A start reads [those that the pool has not expired](faults-of-the-archive.md). A node whose disk is full of copies refuses wallets until they go. A payment that is sent again may show a first hop whose it is. At most 32,768 are being sent again at a time.

One limit can't be removed. A clock that is ahead lets a wallet date a payment more than 70 minutes past the true time. If it stays ahead, the node takes those 70 minutes for the payment's whole life.
A node with a right clock sees exactly the same, and must give up its room at some time.

**Test.** `Safekeeping.AStartWithAFastClockOnADiskWithNoRoomAtAllTakesNoPayment`, and the tests around it.

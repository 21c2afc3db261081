# Faults of the store that are left open

Each has a test in tests/store/known_issues_test.cpp that is expected to fail. The cures below were weighed on paper, and none was built.

**Accounts are all in memory, and are never forgotten.** Each takes 50 to 100 bytes, and costs whoever makes it a confirmed payment. An empty account can't be forgotten, since its nonce
is what stops a replay. A table on disk would let any stranger's made-up key cause a read on the event loop. It needs a filter in memory, and an admission that can wait for a read.

**The event loop reads old bodies and shops' events itself.** On a stalled disk it waits, if the kernel no longer has those pages. A read that gives up won't do, since callers
take a missing body for one that has expired, and would overlook a rival. Here too, admission would have to be able to wait.

**After a restart, or beyond four million dropped ids, a pool refuses everything in a payer's dropped range.** A cheat's sale in that range is then reported as a gap, though a peer holds it.
Keeping the ids on disk would cure only the restart, since an attacker passes four million in half an hour. Keeping them all would undo the bound on the disk.

**A reader of the pool that passed entries while a wrong clock had set them aside is never shown them.** A new `seq` would be a second delivery to other readers.
Holding readers back until the clock is trusted would stop them for ten minutes after every ordinary restart. A shop's event stream is not affected, since it scans the pool again.

**A flood can end a clock's probation early.** It takes more than `--pool-mb` of payments that come and expire within ten minutes of a start. If the clock is ahead, the node then loses what it had set aside,
as it would have after the ten minutes. Taking no more instead would let the same flood shut out every node that has just started.

**A pool that has lost whole segments along with its manifest may show their ids again.** Without the manifest, a lost segment looks like one that expired.
Closing the pool after every lost manifest would cure it, and would cost 70 minutes where nothing was lost.

**A repair trusts the clock, if no entry follows the lost ones.** A clock that is ahead then closes the pool until the time that it showed, and 70 minutes more. Putting the clock right does not help; removing the pool does.
A clock that is behind closes it too briefly, so the lost ids may be shown again. Nothing else in the files says when the node last ran.
The repair brought both faults. It stays, since before it any damage stopped the node, and the only remedy showed every id again.

The next three can lose an acknowledged payment that has left the outbox. Peers had shown that they held it, so it is lost to the network only if they all lied or lost it too.

**A start with a fast clock, on a disk with no room at all, deletes acknowledged payments with the rest of the pool.** A copy needs room, and the deletion is what makes it.
This now takes a disk with under 16 MiB free, which the pool never leaves by itself.

**A fast clock on a short disk takes what [the reserve](bug-holes-in-the-reserve.md) leaves out.** A node can't tell a fast clock from a day without power.
Keeping the pool for 70 minutes would keep a full node from recovering for as long. The same happens once `--pool-mb` of new entries have come and expired.

**A clock that was already ahead when the pool took an own payment expires it early.** Nothing has jumped, so nothing is in doubt. The cure is to keep every own entry for 70 minutes after it came.
The reserve would then be in use at all times, and a busy node's pool would always hold expired entries. The outbox has that cure.

**After a clock that stayed ahead, the pool is closed for up to 70 minutes.** It no longer knows which ids it delivered. Setting entries aside for 70 minutes after every start or jump would cure it,
and would about double the disk and the index of every node for that time. A node now does so only for the sake of its own payments.

**If the power fails within a second of the outbox's last sync, and the disk also loses that batch whole, nothing reports it.** A second sync before each acknowledgement would double every wallet's wait.
It would save no payment, and a disk that loses one synced write may lose the other.

**A rewrite of the outbox copies every claim while acknowledgements wait.** That took 0.3 s for a million claims and 1.4 s for five million, on a disk in memory. Wallets are refused meanwhile, and nothing is lost.
Five million take an hour of 1,400 repeats or proxied payments a second. The cure is a file of claims for each minute of expiry, which is deleted and never copied.

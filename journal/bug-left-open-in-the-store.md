# Four faults of the store that are left open

Each has a test in tests/store/known_issues_test.cpp that is expected to fail. The cures below were weighed on paper, and none was built.

**Accounts are all in memory, and are never forgotten.** Each takes 50 to 100 bytes, and costs whoever makes it a confirmed payment. An empty account can't be forgotten, since its nonce
is what stops a replay. A table on disk would let any stranger's made-up key cause a read on the event loop. It needs a filter in memory, and an admission that can wait for a read.

**The event loop reads old bodies and shops' events itself.** On a stalled disk it waits, if the kernel no longer has those pages. A read that gives up won't do, since callers
take a missing body for one that has expired, and would overlook a rival. Here too, admission would have to be able to wait.

**After a restart, or beyond four million dropped ids, a pool refuses everything in a payer's dropped range.** A cheat's sale in that range is then reported as a gap, though a peer holds it.
Keeping the ids on disk would cure only the restart, since an attacker passes four million in half an hour. Keeping them all would undo the bound on the disk.

**A reader of the pool that passed entries while a wrong clock had set them aside is never shown them.** A new `seq` would be a second delivery to other readers.
Holding readers back until the clock is trusted would stop them for ten minutes after every ordinary restart. A shop's event stream is not affected, since it scans the pool again.

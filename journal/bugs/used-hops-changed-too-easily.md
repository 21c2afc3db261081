# A used first hop was replaced after a wrong greeting or a crash

**Found by.** Outside checks of the relay and of earlier leads at `a106f72f`. The third case was found by reading.

**How it showed.** Each new hop is another chance of a spy.

1. A hop's port answered for another network for 3 s, and the node drew a new hop at once.
2. A node was killed just after its first payment, and came back with two new hops.
3. Once a second reserve had been dropped for swallowing payments, the first was drawn again.

**Cause.** A lasting failure counted as a whole hour's absence. The hops were saved once a second, and no payment waited for that. A dropped reserve kept the best rank, and only the last one was remembered.

**Fix.** For a used hop or reserve, every failure is an ordinary absence. A hop's first payment waits until the file is synced. Dropping a reserve changes the key of the ranks, which is on disk, so nothing needs remembering.

**Cost.** The node stands still for two syncs at each hop's first payment. It gives up waiting after 0.5 s, so a stalled disk and a crash together can still lose the hops.

**Test.** `QuietHops.UsedOnesAndAUsedReserve…`, `QuietHops.ReservesThatWereDropped…` and `test_a_crash_just_after_the_first_payment…`.

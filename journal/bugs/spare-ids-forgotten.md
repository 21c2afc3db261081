# A restart hid a sale that a snapshot had left out

**Found by.** A tester of a fix.

**How it showed.** A snapshot left out a sale, and listed payments of new accounts. The node restarted before it had fetched those. The shop got no gap.

**Cause.** Such payments [are counted as they come](snapshot-left-out-an-id.md), against the ids that the snapshot has to spare. That count was in memory alone.
It was also kept for the newest snapshot only, so a second snapshot hid the sale just as well.

**Fix.** Each snapshot has its own count. Its record says how many ids it has to spare, and later records name the payments that have used one up.
So a payment counts once, though it comes twice or expires before a restart. A start also counts what the pool has and the records lack. A rollback writes again what it has cut out.

**Cost.** Each counted payment takes 24 bytes of disk and about 64 of memory, for as long as its snapshot is kept. A start in that time reads the bodies that the snapshot lists.

**Test.** `SaleBehindNewAccounts`, in `tests/store/shop_events_test.cpp`.

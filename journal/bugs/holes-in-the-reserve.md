# A fast clock still took acknowledged payments in five ways

**Found by.** Tests of the fix for [a clock that stayed ahead](fast-clock-emptied-the-pool.md).

**How it showed.** Tests of [the reserve](fast-clock-emptied-the-pool.md) lost a payment in each of these cases:

- The power failed after the pool had deleted it, and before the outbox had synced its copy.
- It was confirmed, and its block might yet be dropped.
- There were more than 65,536.
- The node started on a short disk, as a pool that has filled its share leaves it.
- With a send proxy, it came after the clock had gone back, while the pool only set entries aside. A flood then dropped it.

**Cause.** The pool deleted without asking whether the reserve had everything, or had it on disk. A start on a short disk expired entries before there was a reserve.
And claims were forgotten by the minute of the last final expiry, which was the fast clock's.

**Fix.** The pool removes nothing until the reserve is synced. While the reserve leaves a payment out, the pool only sets aside what expires, as it does after a start.
That ends with the doubt, after 70 minutes. It ends sooner on a short disk, or once `--pool-mb` of new entries have expired, so the disk stays bounded.
A start expires entries at once only with under 16 MiB free. Claims are forgotten when their entries are removed.

The cost falls on a node whose own payments get confirmed. For up to 70 minutes after a start, it keeps the disk and the index of entries that have expired.
Three rarer cases were left open.

**Test.** `Safekeeping.ThePoolDeletesNothingUntilTheReserveIsOnDisk`, and the five tests that follow it. `Safekeeping.NoMixOfFloodsClocksProxiesAndPowerFailuresTakesAnAcknowledgedPayment` mixes the faults at random.

The reserve and its tests have since been replaced by [an archive of all own payments](wrong-clock-took-own-payments.md).

# A clock that stayed ahead took acknowledged payments with the pool

**Found by.** Already known at `3fb37f5`.

**How it showed.** A payment leaves the outbox once peers have shown it, or never enters it if a peer brought it first. A clock that stayed ahead then emptied the pool. If those peers had only echoed the payment, it was gone.

**Cause.** The pool believes a leap after two minutes, and the clock at a start after ten. Only the outbox also waited on the monotonic clock.

**Fix.** For 70 minutes after a start or a jump, acknowledged entries that expire unconfirmed go into [a reserve](../../src/store/records/outbox.hpp) in the outbox. If the clock goes back and the pool has lost them, the node sends them again.

That may show a first hop whose they are. The reserve costs a pass over the pool's index in each of those minutes, and new kinds of record.
It holds 65,536 at most, and no confirmed ones. [A later fix](holes-in-the-reserve.md) looks after the rest. The pool still stays closed to what it has expired.

**Test.** `Safekeeping.WhatAFastClockTakesFromThePoolIsReturnedWhenTheClockGoesBack`, and `test_a_payment_that_only_the_pool_held_gets_out_after_a_clock_that_stayed_ahead`.

The reserve and its tests have since been replaced by [an archive of all own payments](wrong-clock-took-own-payments.md).

# A light wallet with a fast clock showed no payment to it, and no gap

**Found by.** An outside check of the clients at `831a808e`.

**How it showed.** With a clock that was 30 minutes fast, all three wallets dropped each arrival in silence.

**Cause.** They drop what has long expired, so that a gateway can't replay old payments, and went by their own clock.

**Fix.** An arrival that looks old is judged by the later of two gateways' times. If none names a time, it is a gap.

**Cost.** Shown ids are kept an hour longer. A gateway that replays makes the wallet ask its stand-in for the time.

**Test.** `test_a_fast_clock_hides_no_arrival`.

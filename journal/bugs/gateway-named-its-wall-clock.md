# A gateway named its wrong clock's minute

**Found by.** An outside check of the clients at `831a808e`.

**How it showed.** A gateway's clock was an hour slow, and it rightly went by the chain's. A wallet with a right clock refused to pay through it.

**Cause.** `/v1/fees` took `minute` from the wall clock.

**Fix.** It takes the agreed time.

**Cost.** None.

**Test.** `test_a_gateway_names_the_minute_that_it_goes_by`.

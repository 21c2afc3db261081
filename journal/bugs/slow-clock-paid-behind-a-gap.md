# With a slow clock, a wallet reported payments behind an expired nonce

**Found by.** An outside check of the clients at `831a808e`.

**How it showed.** The wallet's clock was ten minutes slow, and an earlier payment had expired. It reported later orders, which no block could take.

**Cause.** It sent the earlier one again, and took the repeated `202` for a live payment.

**Fix.** It goes by the state that the node then gives.

**Cost.** None.

**Test.** `test_a_slow_clock_gets_nothing_signed…`. The model's wallets now have wrong clocks.

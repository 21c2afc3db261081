# Cancelling an old payment cancelled another order

**Found by.** An outside check of the wallets at `a106f72f`.

**How it showed.** One order expired, and another took its nonce. `cancel` of the first replaced the second, which had been reported.

**Cause.** The clients did not check who holds the nonce.

**Fix.** A nonce belongs to the order that signed it last. Only that order may replace its payment.

**Cost.** None.

**Test.** `test_an_order_that_has_lost_its_nonce…`.

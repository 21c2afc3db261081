# A paid order was called not paid, since its bump had lost

**Found by.** An outside check of the clients at `831a808e`.

**How it showed.** The chain took a payment, and not its later bump. Between their two expiries, gateways knew only that the bump was `replaced`. The wallet said "not paid", and saved that.

**Cause.** It went by the newest version alone. The clients' `cancel` did the same.

**Fix.** An order is replaced only if every version is. Otherwise its end is unknown.

**Cost.** None.

**Test.** `test_a_bump_that_lost_to_its_forgotten_payment…`.

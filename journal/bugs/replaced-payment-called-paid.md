# Light wallets reported a payment that they had been told was replaced

**Found by.** An outside check of the wallets at `a106f72f`.

**How it showed.** A second device spent the same nonce. Every gateway said `replaced`, and all three wallets succeeded. The clients did the same for a repeated bump.

**Cause.** Any listing counted as "out".

**Fix.** Only `seen` and `confirmed` do. At the first `replaced` the carriers are asked, and a second one ends the call with the order unfinished.

**Cost.** None.

**Test.** `test_a_payment_that_is_replaced_at_once…` and `test_a_bump_that_has_lost…`.

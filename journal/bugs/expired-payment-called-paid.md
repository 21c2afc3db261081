# The clients returned an expired payment as on its way

**Found by.** An outside check of the wallets at `a106f72f`.

**How it showed.** An answer was lost, and the same call came 22 minutes later. It succeeded, and the order was never paid.

**Cause.** A node repeats its `202` even for a payment that has expired, and the clients took that for a success. Nor did they read whether the nonce was spent.

**Fix.** One function judges every success, of a payment or a replacement. It needs the state after the `202`, an expiry that has not come, and an unspent nonce.

**Cost.** One or two more requests to the node for each call.

**Test.** `test_an_expired_payment_is_no_success…`.

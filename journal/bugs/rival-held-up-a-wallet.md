# Another copy's payment held up a wallet

**Found by.** A comparison of the three wallets' code at `a106f72f`.

**How it showed.** After a `409` the clients signed the same nonce again and again. They also refused every order behind a rival. The command line held that nonce until its own expiry, though the rival might expire sooner.

**Cause.** None asked what the pool holds.

**Fix.** New nonces start at `pending_nonce`, and a gap counts as filled once that has passed it. The file no longer records others' nonces.

**Cost.** None.

**Test.** `test_a_nonce_that_somebody_elses…` and `test_a_rival_of_an_unfinished_payment…`.

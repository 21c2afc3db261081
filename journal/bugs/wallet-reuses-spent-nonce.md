# The wallet signed again with a nonce that the chain had spent

**Found by.** The review of `3fb37f5`.

**How it showed.** A user paid, switched off, and paid again an hour later while the ledger was catching up. The second payment had the nonce of the first.

**Cause.** An expired payment was taken for dead if the ledger had not spent its nonce, however old the ledger was.

**Fix.** A payment is dead only by a node that is `watching`, and that does not hold it. Until that is known, the wallet signs nothing, since a later nonce might be stranded.
So a wallet with an expired, unconfirmed payment can't pay at a node that is not `watching`.

**Test.** `test_the_nonce_of_an_expired_payment_is_used_again_only_once_the_ledger_is_current`, in tests/process/test_paying_once.py.

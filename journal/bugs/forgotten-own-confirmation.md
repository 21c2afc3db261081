# An own payment could turn from `confirmed` to `replaced`

**Found by.** The developers admitted the ledger's limit by `3fb37f5`. Who saw this effect of it is not recorded.

**How it showed.** It was found by reading. The ledger remembers two million confirmed ids that the pool lacks, and forgets the oldest beyond that.
A node that hears of blocks but has no peers gets there in 90 minutes at 400 payments a second, or sooner in a spike.

**Cause.** For others' payments that is harmless: the payer's account has moved on, so the pool refuses them. But a payment that is only in the outbox, as with a send proxy,
is judged by the ledger. With its id forgotten and its nonce spent, it looked replaced.

**Fix.** The limit spares the ids that are in the outbox. It costs a pass over the outbox each time that the limit is reached.

**Test.** `Strays.BeyondTheirLimitAreForgottenButForTheNodesOwn`.

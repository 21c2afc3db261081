# A payment counted as its own rival

**Found by.** The review of `3fb37f5`.

**How it showed.** A node turned a payment away because it lacked the block that funded the payer. It fetched the payment once a block had confirmed it.
The chain then dropped that block. The payment and all the payer's later ones were never covered again, though no rival existed.

**Cause.** A spend that the pool turns away is kept in `HeardSpends` until the pool takes it. `AccountPolicy::appended` returned before that step if the chain had already spent the nonce.

**Fix.** The spend leaves `HeardSpends` whenever it enters the pool. It costs nothing.

**Test.** `HeardSpend.IsNoRivalToItselfThoughItCameBackConfirmedAndThatBlockWasDropped` in tests/relay/rivals_test.cpp.

# A nonce with a stem and a rival was counted twice

**Found by.** Already known at `3fb37f5`.

**How it showed.** An own payment was still in its stem, and a rival to it was in the pool. The payer's next payment was refused as `unfunded`, though the chain can take only one of the two.

**Cause.** The pool's spends and the own payments on their way were added up separately.

**Fix.** A nonce costs its dearest spend, wherever that is. The fix costs one lookup for each own payment of that payer.

**Test.** `StrandedOwnPayments.OneWithARivalInThePoolCountsItsNonceOnce`.

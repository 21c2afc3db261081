# A clock that stayed ahead closed the pool for an hour

**Found by.** Already known at `3fb37f5`.

**How it showed.** A node's clock leapt ahead for three minutes, or was ahead for eleven after a start. Once it was right again, the node refused most payments for up to 70 minutes.

**Cause.** The pool had deleted entries that had not really expired. It no longer knew their ids, so it refused all that might be one of them.

**Fix.** A clock is now on probation for 70 minutes, after a leap as well as after a start. Meanwhile what it calls expired is only set aside, and comes back if the clock does. By the end, all that the pool held before has really expired.

For those 70 minutes a node keeps the disk and the index of expired entries: what it held at first, and at most `--pool-mb` more. [Beyond those bounds, the pool still closes](left-open-in-the-store.md).

**Test.** `Expiry.AfterAFastClockThePoolTakesPaymentsOfEveryLifetime`, and `ExpiredEntries.FromBeforeALeapComeBackWithTheClockThoughAFloodHadEndedTheProbation`.

# A live sale stayed expired after a fast clock was put right

**Found by.** A tester of operations, with random procedures on a real node.

**How it showed.** A shop's node had a short disk and a clock that was 20 minutes fast. It called a sale `expired`. The clock was put right, and no `unsettled` followed, though other nodes held the payment and the chain could still confirm it.

**Cause.** On a short disk the pool [can't keep what it expires](left-open-in-the-store.md). The events went by the latest minute that the pool had thrown away, and not by the clock.

**Fix.** They go by the clock. Such a sale is `unsettled`, and ends as any other does. It can't be covered, since the pool lacks it.
A sale whose nonce is spent stays expired. The clock may now be behind, and a skipped block may have paid it, so it must not be taken for replaced.

**Cost.** A clock that falls behind also reopens unpaid sales that have really expired. They expire again when it is put right.
Lookups by id and gaps were [mended later](wrong-answers-of-a-closed-pool.md).

**Test.** These of `OneSale`: `ItIsOpenAgainWhenAFastClockIsPutRightThoughThePoolCouldNotKeepIt` and `AClockThatFallsBehindDoesNotMakeItReplacedIfASkippedBlockMayHavePaidIt`.

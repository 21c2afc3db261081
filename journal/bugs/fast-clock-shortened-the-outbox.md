# A fast clock made the outbox give up payments early

**Found by.** Known in part at `3fb37f5`. Who found the rest is not recorded.

**How it showed.** With a clock that stayed ahead, an own payment was deleted up to a minute before it had really expired. After a restart it could be eleven minutes.
And a confirmed payment that seemed expired got `202` without being saved, so a reorganisation could lose it.

**Cause.** The outbox also waits on the monotonic clock, but for the least that could be left of a lifetime.

**Fix.** It waits for the most that can be left: 70 minutes after the payment came, or after a restart. The payment's own expiry won't do,
since the clock may already have been ahead when it came. A node that was 45 minutes fast so gave up a payment after 15 of its 60 minutes.
The cost is that a payment which expires unsent stays in the outbox and in memory for up to 65 minutes more.
A confirmed payment is saved whatever the clock says of it, so that answer now waits for a sync.

**Test.** `Expiry.AClockThatStaysAheadTakesNoOwnPaymentBeforeItsLastSecond`, its twin in `ProxiedPayments`, `Expiry.AClockThatWasAlreadyAheadWhenAnOwnPaymentCameDoesNotTakeIt`, and `Expiry.AConfirmedPaymentThatIsAcknowledgedUnderAFastClockIsKeptInCaseItsBlockIsDropped`.

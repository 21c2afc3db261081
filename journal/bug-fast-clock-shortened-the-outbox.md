# A fast clock made the outbox give up payments early

**How it showed.** With a clock that stayed ahead, an own payment was deleted up to a minute before it had really expired. After a restart it could be eleven minutes.
And a confirmed payment that seemed expired got `202` without being saved, so a reorganisation could lose it.

**Cause.** The outbox also waits on the monotonic clock, but for the least that could be left of a lifetime.

**Fix.** It waits for the most that can be left: to the second while the node runs, and 70 minutes after a restart. A confirmed payment is saved whatever the clock says of it, so that answer now waits for a sync.

**Test.** `Expiry.AClockThatStaysAheadTakesNoOwnPaymentBeforeItsLastSecond`, its twin in `ProxiedPayments`, and `Expiry.AConfirmedPaymentThatIsAcknowledgedUnderAFastClockIsKeptInCaseItsBlockIsDropped`.

# An own payment in its payer's dropped range never left

**Found by.** Not recorded.

**How it showed.** An acknowledged payment waited for its payer's funds. The pool dropped that payer's payments on both sides of its nonce, and the node restarted. The funds came, and the payment stayed on the shelf until it expired.

**Cause.** After a restart the pool knows only the range that it dropped, and refuses all of it. The outbox took that refusal for the chain's verdict.

**Fix.** The outbox asks only the ledger and the policy. The payment leaves by stems, as one does to which a wrong clock has closed the pool.
The node can't see it return, so it sends it again every 20 seconds until a block settles it. That shows spies more than one stem would.
A spy that gets a stem of an old payment can name its sender. `KnownIssue.AnOwnPaymentInADroppedRangeIsNotStemmedAgainOnceEveryPeerHoldsIt` shows those stems.
Peers' word can't simply end them, since the pool has no copy to offer again if that word was false.

**Test.** `SetAside.ThatThePoolHasDroppedKeepsNoOwnPaymentInItsRangeFromLeaving`.

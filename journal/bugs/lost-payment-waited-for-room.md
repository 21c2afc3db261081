# An own payment that the pool had lost was not sent again on a nearly full disk

**Found by.** A reading of the outbox. The test confirmed it.

**How it showed.** With under 16 MiB free, a payment that a fast clock had taken from the pool stayed out of the outbox, and could expire unsent.

**Cause.** Returning it writes its record again, and that waited for far more room than it needs.

**Fix.** It waits only for the room that the outbox's changes take.

The same reading suspected the rescue of own entries from a damaged pool, which makes a guest's payment an own one. That happens only if both copies of its record are lost too, and nothing else says whose it was. It is still sent. Calling it a guest's would let strangers ask a gateway which payments were its own, so it stays.

**Cost.** None.

**Test.** `Safekeeping.APaymentThatThePoolLostIsSentAgainOnANearlyFullDisk`.

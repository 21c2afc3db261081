# A payment that was on an evicted link went to the second hop

**Found by.** The work on [the table of quiet places](../quiet-places.md#what-it-costs).

**How it showed.** A flood at a hop evicts a sender now and then. A new payment waited for the redial, but one that had just been sent went to the stand-in, which is another chance of a spy.

**Cause.** The lost attempt counted as one by that hop.

**Fix.** In a payment's first half second, an attempt whose link has closed is forgotten. The payment then waits for the redial as a new one does.

**Cost.** None in time: a hop that hangs up at every stem gains no more than one that was away already.

**Test.** `QuietStems.APaymentThatWasOnTheLinkAtAnEviction…` and `QuietStems.AHopThatHangsUpAtEachStem…`.

# A payment that lost acquitted a hop of others that it had swallowed

**Found by.** A second reading of [the fix](doomed-payment-showed-its-sender.md) that caused it.

**How it showed.** A hop swallowed two payments. The other hop delivered one, and a block ruled out the second. The next payment went to the black hole again, and was 2.6 s slower for it.

**Cause.** Blame was one flag for each hop. Taking it back for one payment took it back for all.

**Fix.** A hop's swallowed payments are counted, and it is acquitted when none is left.

A hop is still acquitted of the payment that lost. An honest hop passes it on, and the next node drops it, so the sender can't tell the two apart. The hop gains nothing by that, since no block will take the payment.
The reading also suspected payments that expire. Those acquit nobody, since their attempts are forgotten first. The manual said otherwise, and was corrected.

**Cost.** None.

**Test.** `Hearing.APaymentThatLosesAcquitsNoHop…`. `OneHopThatLiesToALaggingSender…` looked for the liar's stems in a log from which they had been removed. It now looks at what the liar swallowed.

## Left open

That showed a case which the test had always failed. A sender finishes no tally, and its first hop says that it holds a payment. The second hop delivers it, but so late that only tallies can prove that. Until they do, nobody is blamed.
The next payment goes to the liar again. The first still counts as coming back by that hop, so the next seems to be in line behind it, and is launched at its deadline. Both are in time.

Counting each return once should let the second hop have it. That was not tried, since the same sign keeps a full upload from sending its payments twice, and there was no time for those swarms.
`KnownIssue.AHopThatClaimsToHold…` is expected to fail.

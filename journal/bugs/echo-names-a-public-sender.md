# A public sender is the first to pass on an echo

**Found by.** [The first study of the embargo](../embargo.md). It is still open.

**How it showed.** A first hop swallows a stem, and hands it back to the sender alone as fluff. A public sender then spreads it, and spies see that it was the first.

**Cause.** A public node passes on whatever one peer shows it, or no fluff could start.

**Fix.** None. `3eaa16d8` has a sender ignore the body of its own payment until two sources have shown it. The echo then fails.
But so does `Echo.ThatPeersThenConfirm…`. Any spy that has the payment can hand it to each suspect, and the sender is the one that keeps quiet.
That gives every spy on the stem what only the first hop has today, and a first hop knows the sender anyway. A rule for everybody [was built earlier](../stem-timers.md#echoes-without-the-quarantine). It stopped half of the echoes, and slowed every payment.

**Cost.** In `dropping-spies` on 2,100 nodes and seeds 81 and 82, spies name 15.7 and 13.7% of the public senders, against 12.0 and 10.8% at home.

**Test.** `KnownIssue.APublicSenderIsNotTheFirst…` is expected to fail.

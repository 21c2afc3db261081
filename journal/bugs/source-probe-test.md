# The test of the source probe failed on a busy machine

**Found by.** The review of `3fb37f5`.

**How it showed.** The test of [a peer that delays a payment's return](../source-probe.md) named a sender in 3 of 36 runs on a busy machine.

**Cause.** The test was at fault. One Python process carried every link of its network, so whenever that process stalled, all of the sender's eight peers did. No single hostile peer can cause that.
We stalled it for 0.8 s after some payments, and it named 8 senders of 72. Five showed it a stem too late to count as their first, for the test told a first stem from a second by the clock.
Three had waited in vain on all their links, and launched the payment, as the second promise demands.

**Fix.** The attack now runs on the tests' own clock, and reads the first hop from the sender's links. It is stricter too: any second stem fails it, whichever peer gets that.
`bench/source_probe.py` still runs it on real processes, and needs a quiet machine.

**Test.** `SourceProbe.APeerThatDelaysAPaymentsReturnCannotNameASenderWhoseFirstHopIsHonest`.

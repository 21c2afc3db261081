# A stranger put off a gap for as long as it liked

**Found by.** Already known at `3fb37f5`. The review of `3fb37f5` reproduced it.

**How it showed.** A stranger had some payments confirmed that only it held. It handed over one every 8 s and never ended its answer. The shop heard of no gap for any missed payment meanwhile.

**Cause.** Any missed payment that a peer brought gave it ten new seconds. That was meant for an honest peer on a slow link.

**Fix.** A payment now earns its peer only the time that its bytes take at 32 kbit/s. One of 163 bytes buys 41 ms, where it bought 10 s. An honest sole holder that is slower than that causes a gap, and its payments are still shown when they come. A hostile peer can still put off a gap by paying the chain's fee for 4,000 bytes a second. It then looks exactly like an honest holder of a long backlog, whose payments must not be called gaps.

**Test.** `Gaps.APeerThatHandsOverOneMissedPaymentAtATimeDoesNotPutThemOff`.

[A later fix](paid-flow-put-off-a-gap.md) ends that for what later blocks confirm. [Another](gap-from-a-timeout.md) gives a slower holder its 30 s.

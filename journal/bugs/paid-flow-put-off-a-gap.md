# A peer that paid for a steady flow put off a gap without end

**Found by.** The developers admitted by `3fb37f5` that a peer can put off a gap. Who found this way is not recorded.

**How it showed.** A peer kept having payments confirmed that only it held, and handed them over slowly. The shop heard of no gap for an older missed payment meanwhile.

**Cause.** A gap waits for a peer that is still delivering, and peers are asked for the newest ids first. The older id never had its turn.

**Fix.** Such a peer is also asked, out of turn, for the oldest group of ids that is still sought. It must answer requests in order, so later blocks can't put that off. A slow honest holder gives that group half of its link.

A gap still waits for what the peer delivers of the same block and of older ones. That has an end, and no design can do without it. Take an honest holder on a slow link, and a hostile one that claims the same payments and lacks one.
They send the same bytes until the node asks for that one, and it can't know which to ask for. In the first case a gap would be false.

**Test.** `Gaps.APeerThatPaysForASteadyFlowOfMissedPaymentsDoesNotPutOffAGap`.

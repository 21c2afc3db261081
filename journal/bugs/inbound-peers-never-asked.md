# A withholder kept a node from asking its inbound peers

**Found by.** The swarm, in the review of `3fb37f5`.

**How it showed.** In `swarm --shops --seed 7203419`, a public node came back on a side where the only other public node was a withholder.
A block named a payment that it had missed. An inbound peer held it, and was never asked. The payment came 11 s later, when other public nodes returned.

**Cause.** Inbound peers were asked for missed payments only once half of the outbound ones had answered. A peer that never answers put that off for minutes.

**Fix.** They are also asked when the outbound peers have had a second, and bring no backlog. What those bring earns them the time that it takes on a very slow link, so a trickle gains little.
The cost is some of the inbound peers' upload, when outbound peers are slow to begin.

**Test.** `MissedPayments.AnOnlyOutboundPeerThatNeverAnswers…`, and `MissedPayments.InboundPeersAreSpared…` for the cost.

# A home node dropped honest peers for bringing back its own backlog

**Found by.** The review of `3fb37f5`.

**How it showed.** A home node alone held 8 MB of payments. Its peer fetched them, and the home node dropped that peer for breaking the protocol. The payments missed their 30 s.

**Cause.** What a public node fetches from an inbound peer is news, so it is pushed on. It was pushed back to the home node too, which had subscribed to it. The home node charged for those copies as waste.
Its other pushers bring the same copies, once the payments have reached them.

**Fix.** A node no longer tells a peer of what it has fetched from that peer's tally. A home node also excuses pushed copies, up to the bytes that its other peers have lately fetched from it.
So a hostile pusher can waste that much more. It can't raise the amount by fetching things itself, and a second hostile peer can raise it only by its own budget.

**Test.** `CatchUp.FromAHomeNodeCostsNoPeerItsLinkForPushingTheBacklogBack`.

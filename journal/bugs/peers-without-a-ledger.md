# A node stayed with peers that all lacked a ledger

**Found by.** The swarm, in `--shops` seed 708652.

**How it showed.** Two payments were 2.5 s late at a home node.

**Cause.** Its eight peers had been wiped, and [their chain's software started late](late-chain.md). They could take nothing, so they passed nothing on. Other public nodes held the payments.
But its peers answered every question, so the node had no reason to leave them.

**Fix.** A node's `LedgerStatus` says when it lacks a ledger. If most outbound peers say so, and at most one does not, the newest one or two are replaceable, as dead links are.
Each is closed only once another link has come up. A node that lacks a ledger itself does not look, so a new network stays as it is.

Of 150 seeds of that scenario, 37 had late payments, and now 30 do. In all of those, a wiped node gets its own first block at the very deadline.

**Cost.** Two small messages on each link that is older than the first block. A replaced peer [may be dialled again at once](replaced-peer-came-back.md), so one or two links keep changing while no peer has a ledger.
A hostile peer that tells this lie can cost only its own link, or that of another peer without a ledger.

**What is left.** Two hostile peers that claim a ledger and withhold everything keep the node from looking, if all its other peers lack one.

**Test.** `LateChain.ANodeLooksForOtherPeers…` and `SwarmFinding.ANodeWhosePeersAllLackALedgerFindsOthers`.

# Home nodes dropped honest peers as flooders

A home node with a congested line drops a peer that [wastes 128 KiB](flooder-on-a-slow-line.md). Honest peers met that rule in two ways.

## Answers that the ledger declines

**Found by.** The swarm, in `--shops --seed 12109789`.

**How it showed.** A home node on 1 Mbit/s asked for a backlog that its ledger did not fund. It dropped the peers that answered, in 10 of 40 seeds of that scenario.

**Cause.** The answers counted as waste, though the node had asked for them. One window of requests is enough to pass the limit. The ledger that lags may be the peer's, so waiting for the node's first block did not help.

**Fix.** Declined answers are still paid for, but the latest 512 KiB of them are no flood. Late answers narrow the window, so they can't keep a line full.
At home an empty answer no longer widens the window, unless a block named its ids. Otherwise a hostile peer could win a wide one for nothing, and fill it with junk. No peer was dropped in 100 seeds.

**Cost.** A hostile peer that is asked for junk can send 512 KiB more of it before it is dropped. An honest peer that answers with over 640 KiB of declined payments in about ten seconds can still lose its link to a congested node, without a ban.
That is open: `KnownIssue.AnHonestPeerKeepsItsLinkHowever…`. The node can't tell those answers from junk, so a higher limit lets in as much more of that.

**Tests.** `SwarmFinding.ANodeThatFetchesAnUnfundedBacklogKeepsItsPeers`, `Budget.DeclinedAnswersAre…` and `Budget.EmptyAnswersWin…`.

## Pushes after a pause

**Found by.** Simulating the plans of `scripts/fault-runs`.

**How it showed.** Just after a pause of 12 s in a spike, a home node dropped an honest peer.

**Cause.** It was the peer that had been paused. It read what had waited in its sockets, and pushed that on to a new subscriber, which had held it for over five seconds. That was 400 kB.

**Fix.** For five seconds after a freeze of over five seconds, a node offers what it would have pushed. Excusing old pushes at the receiver would have let any flooder in.

**Cost.** In those seconds, its subscribers must fetch what they would be pushed. That takes a round trip and up to 0.22 s, or seconds more if the pause has narrowed their request windows.

**The first fix was too wide.** It applied after any freeze of 1.5 s. A tester paused a home node's only peer, 0.7 s away, for 3.5 s at a time. At the normal load, payments then took up to 13 s in place of 4 s.
A pause that short ends no link, and leaves nothing five seconds old. So the node now goes on pushing after it.

**Tests.** `Budget.ANodeThatHasBeenFrozen…`, `Budget.ANodeThatWasFrozenForAFew…`, and `test_a_node_that_resumes…` in tests/known_issues/slow.py.

# Home nodes dropped honest peers as flooders

A home node with a congested line drops a peer that [wastes 128 KiB](flooder-on-a-slow-line.md). Honest peers met that rule in three ways. The last showed the cause of all, and its fix replaced the other two.

## Answers that the ledger declines

**Found by.** The swarm, in `--shops --seed 12109789`.

**How it showed.** A home node on 1 Mbit/s asked for a backlog that its ledger did not fund. It dropped the peers that answered, in 10 of 40 seeds of that scenario.

**Cause.** The answers counted as waste, though the node had asked for them. One window of requests is enough to pass the limit. The ledger that lags may be the peer's, so waiting for the node's first block did not help.

**Fix.** Declined answers are still paid for, but the latest 512 KiB of them are no flood. Late answers narrow the window, so they can't keep a line full.
At home an empty answer no longer widens the window, unless a block named its ids. Otherwise a hostile peer could win a wide one for nothing, and fill it with junk. No peer was dropped in 100 seeds.

**Cost.** A hostile peer that is asked for junk can send 512 KiB more of it before it is dropped. An honest peer that answers with over 640 KiB of declined payments in about ten seconds can still lose its link to a congested node, without a ban.
That stayed open until the last fix below.

**Tests.** `SwarmFinding.ANodeThatFetchesAnUnfundedBacklogKeepsItsPeers` and `Budget.EmptyAnswersWin…`.

## Pushes after a pause

**Found by.** Simulating the plans of `scripts/fault-runs`.

**How it showed.** Just after a pause of 12 s in a spike, a home node dropped an honest peer.

**Cause.** It was the peer that had been paused. It read what had waited in its sockets, and pushed that on to a new subscriber, which had held it for over five seconds. That was 400 kB.

**Fix.** For five seconds after a freeze of over five seconds, a node offers what it would have pushed. Excusing old pushes at the receiver would have let any flooder in.

**Cost.** In those seconds, its subscribers must fetch what they would be pushed. That takes a round trip and up to 0.22 s, or seconds more if the pause has narrowed their request windows.

**The first fix was too wide.** It applied after any freeze of 1.5 s. A tester paused a home node's only peer, 0.7 s away, for 3.5 s at a time. At the normal load, payments then took up to 13 s in place of 4 s.
A pause that short ends no link, and leaves nothing five seconds old. So the node now goes on pushing after it.

**Tests.** `Budget.ANodeThatWasFrozenForAFew…`, and `test_a_node_that_resumes…` in tests/known_issues/slow.py.

## Pushes after a heal

**Found by.** A review, with 700 honest nodes at 400 payments a second and a partition of 42 s.

**How it showed.** Home nodes dropped peers "for spam" 47 times in the six seconds after the heal.

**Cause.** A public node that catches up gets part of the backlog as fresh pushes and offers, and pushes that on. Its home subscribers may have held those for half a minute.
Each dropped pusher had brought 260 to 430 kB of them, each payment once. Only a push of what the pool had taken within five seconds was excused. The rest of the drops were of the same peers, as soon as they had been dialled again.

All three have one cause: the node dropped a peer for what it had asked for. A peer can't know that an answer or a push is of no use.

**Fix.** A peer that wastes too much now *rests*: it loses its share, and is asked for nothing, until that has faded. It is dropped only if it wastes as much again that nobody asked for.
One push of each entry in its slices counts as asked for, and so does an answer to a request. No peer is dropped in that run, and its times are the same: 3.4 s at p99.

That made two rules needless, and they are gone: the 512 KiB of declined answers, and offering in place of pushing after a freeze.

**Cost.** A hostile pusher can push old entries for five seconds more, while its share lapses. Its window is limited meanwhile. A hostile answerer is stopped sooner, after 128 KiB and not 640.

**Tests.** `OldPushes`, `Budget.AnHonestPeerKeepsItsLinkHowever…` and `Budget.APeerThatFillsACongestedLine…`.

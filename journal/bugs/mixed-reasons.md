# A warning stopped at peers that had mixed reasons, or were far away

**Found by.** Not recorded.

**How it showed.** In tests, a sale's count passed 10,000 ms though most of the peers behind the shop's own peers would not have vouched for it. Any of these was enough:

- Some of them lacked the sale, and others doubted it, were deaf, or had stopped answering.
- One hostile peer had handed the sale over as part of a backlog.
- Five rows of nodes that knew nothing stood between the shop and those that knew of the rival.

**Cause.** A node passed on a majority of doubts, or a majority of lacks, but never added the two. It left a backlog out, taking it to have come from most peers.
And a doubt ended after four hops, so that a ring of nodes could not keep it for ever.

**Fix.** Every reason not to vouch now counts towards one majority. A backlog is treated like any other entry.
A doubt may cross 250 nodes. A ring is told from a long way by its hops, which *rise* once the cause has gone. Beyond four hops, a doubt must stand for 400 ms without rising before it is passed on. One without a cause therefore lasts less at each hop, and dies out.
A first try went by a peer's doubt where it also lacked the entry. Among clocks that were minutes apart, doubts then came and went without end.

That has two costs. Far news can take 0.6 s for each hop, so a cheat could still outrun it along a line of about twenty rows of nodes that know nothing. And a public node reads the body of each entry that a peer lacks, up to 640 a second for each outbound peer.
The wire allows the larger number of hops.

**Test.** `MixedPeers`, `Vouching.ADoubtCrossesAnyNumberOfNodes...`, `Vouching.ADoubtDiesOutSoon...`, `Vouching.DoubtsComeToRest...` and `Vouching.DeafnessCrossesAnyNumberOfNodesToo`, in tests/watch/vouching_test.cpp.

# A partition never healed if each network group had nodes on both sides

**Found by.** An outside check of the relay at `a106f72f`.

**How it showed.** Eight public nodes in one /16 were cut in two for 12 s. The halves were still apart 160 s later, and every node said that it was watching.

**Cause.** The book has one address for each group. A peer on the node's own side erased the lost one of the same group, which was never dialled again.

**Fix.** The lost peer is kept beside its stand-in, across restarts, and is redialled like any missing anchor. Once it welcomes the node, it takes its group back. So the links after a partition are those from before it.

Filling free slots from one group was rejected. An attacker with one /16 could then have most of a node's peers.

**Cost.** Up to 16 more addresses are redialled, for three days. In a single group each node still had one outbound peer, which [split such networks](one-link-in-one-group.md).

**Test.** `OutboundSelector.AmongFewGroupsItGoesBackToItsPeersHoweverManyOfTheirGroupsStoodIn`.

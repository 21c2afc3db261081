# A network in one /16 fell into islands

**Found by.** An outside check of the cure for [partitions among few groups](partition-among-few-groups.md).

**How it showed.** Five public nodes shared a /16. One was wiped, and joined again by the node that used to dial it. That node dropped its working peer for it.
Acknowledged payments never left those two, and all five said `watching`. A node that left for good could split such a network too, as it could at `a106f72f`.
A node whose seed was full found no peer at all.

**Cause.** A node linked to one address in each group, so it had one outbound link. Such a graph has as many links as nodes, and nearly any change cuts it.

**Fix.** While under three groups are up, the book keeps other machines of those groups as *spares*, and they fill up to three slots in all.
Each machine has a secret rank of its own, behind every group's. So the one rule of the selector applies to them: islands join, a partition heals, and any new group displaces a spare.

A spare does not count towards the half of the known groups that a node must meet before it watches. Without that, a shop that restarts in a /16 which is cut off would have watched.

Only keeping the stand-in beside the returning peer was rejected, since it cures the wipe alone.

A model runs 4 to 20 selectors through 20 faults each: leaving, restarts, wipes and cuts. These are the runs of 500 that split:

| groups | at `831a808e` | with spares |
| --- | --- | --- |
| 1 | 132 | 0 |
| 2 | 6 | 0 |
| 3, and 5 | 0 | 0 |

**Cost.** Among one or two groups, whoever has most of a group's machines can have two of a node's three peers. Two machines in two other groups gave it as much before.
A home node there has three links' overhead, in place of one or two.

**Test.** `AmongFewGroups.TheNetworkStaysWhole…`, `OutboundSelector.InOneGroup…`, `Discovery.ThreePeersOfOneGroup…`, and `test_a_peer_that_returns_wiped…` on real nodes.

# Strangers kept a restarted node out of full public nodes

**Found by.** Already known at `3fb37f5`. The review of `3fb37f5` reproduced it.

**How it showed.** Strangers with 5,000 addresses filled the slots of three public nodes while a home node restarted. They then dialled without pause. The home node had no peer for over 40 s.

**Cause.** A peer that came back was a newcomer like any other. The strangers held the best ranks, and took every token.

**Fix.** A public node keeps the place of a peer that leaves: its machine's address, and how long it has held a slot. When that machine returns, it evicts the youngest peer and keeps its age.
So a restart leaves a peer as safe as it was, and the older half is never evicted for a newcomer. Absences add only ten minutes to an age, so strangers grow old only by holding slots.

At first any number of one network group could return. One spare slot gave a stranger a place for each of its addresses, and it then evicted all 120 peers that had come since, without a token.
So only two of a group hold their places at once, and a third is a newcomer. Strangers with many groups can still evict those who came after them, as they could have kept them out by staying.

The wire is unchanged. A ticket would also serve a peer whose address has changed, but it would tell a spy that the two addresses are one node.
The cost: a young honest peer may lose a link to one that returns, where the one that returns would have lost it before. A node remembers up to 1,024 addresses for a day, in memory only.

**What no design can fix.** A node that is new, or has a new address, says nothing that a stranger can't say. Take two runs that differ only in which of a thousand callers is honest.
The public node does the same in both, and has 120 slots. So in most such runs the honest one has none. The same holds for a peer that came after the strangers, and so is in the younger half.
Proof of work would only change addresses for processors. Such a node needs a peer that its operator runs, or one that is not besieged.
`KnownIssue.StrangersWithThousandsOfAddressesKeepNoNewcomerOut` shows it. A public node that restarts also forgets its places.

**Test.** `Discovery.StrangersWithThousandsOfAddressesKeepNoRestartedPeerOut`, `Discovery.StrangersThatCalledBrieflyLongAgoUnseatNoPeerOfStanding`, `Discovery.StrangersOfOneGroupThatHaveManyPlaces…` and `Discovery.AnEvictedPeerAndAGatewayKeepNoPlace`.
On real processes, `test_strangers_with_thousands_of_addresses_keep_no_restarted_node_out`.

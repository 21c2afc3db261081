# A sale behind thousands of gaps was fetched late

**Found by.** Not recorded.

**How it showed.** A node had 40,000 gaps. A peer got the payment of an old one just as the chain reorganised. The shop saw it minutes later.

**Cause.** A peer's next tally mentions such a payment. But after a reorganisation or a leap of the clock that is a whole tally, which leaves out what is confirmed. The gap then waited for its turn, at 2,048 ids in 10 s.

**Fix.** After each whole tally, that peer is asked for every gap again, as a new peer is. The cost is about 4 bytes for each gap, on each outbound link, at up to 2,560 ids a second.
So 30 s are enough for some 70,000 gaps. Beyond that the newest come first.

**Test.** `Gaps.AGapIsFilledInTimeHoweverManyFollowIt`. It used to have a scripted peer that never mentions anything. No honest peer is like that, and only asking for every gap every 30 s could find its payment. It now has a real relay.

**From an inbound peer.** One honest peer is like that after all. A public node asks for no tallies of its inbound peers, and those did not name the confirmed payments that they had fetched late.
A node now counts the ids that an outbound peer asks for in vain. Beyond 2,048 it names such payments too, or hints at a whole tally if there are over 256. After that tally the peer asks for every gap again.
The cost is that a public node with many gaps asks its inbound peers again after a reorganisation too. The test is `Gaps.OldOnesAreFilledInTimeByAnInboundPeer…`.

**Still open.** A sale behind over 45,000 ids that nobody holds is fetched late, the first time too: `KnownIssue.ASaleIsFetchedInTimeBehind…`. The limit is lower then, since the asking begins again after 10 s.
We tried asking an outbound peer as fast as it answers. A sale behind 200,000 ids then came in 10 s instead of 94. But 400,000 overdrew the node's budget at that peer. The link was lost, and no fresh payment came either.
Larger requests only move that limit, and eight of 16 KiB would hold up a home node's own payments for a second. A cure needs a new message, in which a peer sums up the confirmed payments that it holds. That was not built.

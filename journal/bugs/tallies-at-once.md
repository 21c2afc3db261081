# Strangers froze a public node by answering all at once

**Found by.** The review of `3fb37f5`.

**How it showed.** 118 strangers sent their tallies at the same moment, to a node with 260,000 payments. It answered no wallet for 1.7 s, and took itself to have been frozen.

**Cause.** All their graces ended at one review, which took the first step of every pass itself. The shell can share out only the work that is done from a link's lane.
Offers that came due together were all looked up in one tick too.

**Fix.** A tick counts its work. Beyond one step's worth, it only wakes the lanes of inbound peers, and the work is done from there. Outbound peers are few, and are never put off.
Under such an attack, an honest inbound peer's round waits for its share of the thread.

**Test.** `Hinted.TalliesThatAllComeAtOnceAreNotAllComparedInOneTick` and `HostilePeer.OffersThatAllComeDueAtOnceAreNotAllLookedUpInOneTick`.

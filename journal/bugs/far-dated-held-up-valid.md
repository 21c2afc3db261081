# Payments from a fast clock held up a node's valid ones

**Found by.** A tester of the core promises.

**How it showed.** A home node took payments while its clock was two hours ahead. The clock was put right, and its peers came back with empty disks. Its 2,000 valid payments then took 60 s to reach them, behind 3,000 far-dated ones.

**Cause.** A catch-up fetched every minute that the peer's tally listed. The far-dated payments were declined, and the link paid for each. Once its budget was spent, the rest came at 16 KB a second.
The far-dated payments were also still in the outbox, since no peer had taken them. So the node sent them all again as it started.

**Fix.** A whole round leaves out the minutes that are too far ahead, and another round follows when the first of them comes into range. A node no longer names such entries of its own. It only hints, so that the peer goes by its own clock.
With the chain's ledger, a payment that is 71 to 75 minutes ahead must still be fetched, since it may be a rival. If its payer is funded, it now costs the link no more than any other rival that the pool declines.

**Still open.** Far-dated payments in the outbox are all sent again at a start. That uses up the link's budget, and the peer may drop the link. We rationed them to ten a second, and undid that.
A clock that is slow now makes ordinary payments look far-dated. A tester of the fix found that 1,275 of 2,000 acknowledged payments then expired unsent, which is worse.
Lifting the ration once a peer shows such a payment might cure both. That was not tried.

**Cost.** A node whose clock is over ten minutes slow makes a whole round with each peer every minute.

**Test.** The three of `FarDated`, with and without a chain, and `Expiry.OwnPaymentsGetOutThoughASlowClockCallsThemFarDated`. `KnownIssue.FarDatedPaymentsInTheOutbox…` shows what is open. The lab's false tallies had a row at the end of time, which would now be left out. Their row is now 65 minutes ahead, so they still cost what they did.

**Later.** [Chain time](../three-clocks.md) closed what this page leaves open, and that page says what remains without it.

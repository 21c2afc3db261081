# The list that undoes an echo stalled when several honest peers shared the work

**Found by.** CI, in `test_the_promises_hold[spike]`.

**How it showed.** A home node restarted in a spike, and its first hop swallowed and echoed its payments. Up to 146 of them took 10 to 12 s. On a crowded machine that happened in 2 runs of 36.

**Cause.** [Tallies undo an echo](echo-of-a-busy-wallet.md): the node names 257 of the entries to a peer that lacks them, and then two more for each that the peer requests.
But honest peers pass on to each other what they fetch. Once a peer had over half of a sample from elsewhere, it earned fewer names than it had used, and its list stalled.
A log showed all three lists stuck, with 442 to 1,431 ids untold. What none of them had named was left to the slow listing of the whole pool.
The stale ids also stood first in line at the next round, and so stalled its list at once.

**Fix.** Any request now earns a whole further sample, unless the line has a queue. What is left of earlier rounds is mixed with the new ids, and a round with nothing new names a sample of it too.
So a list stops only when the peer wants none of 257 that were drawn at random.

**Cost.** A peer that lacks only a few of the ids may be told all of them: up to 64 KiB a round. A hostile peer could always draw that, by requesting invented ids. Now one id will do for each 2 KiB.

**Tests.** `Tallies.APeerThatHasMostOfAnEchoFromElsewhere…` and `Tallies.WhatAPeerHasGotFromElsewhere…`. The test of the spike is unchanged. With the fix, 21 runs of it on a crowded machine held, and the slowest payment took 7.3 s.

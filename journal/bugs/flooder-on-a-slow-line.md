# One outbound peer filled a slow line for a minute

**Found by.** Already known at `3fb37f5`. The review of `3fb37f5` reproduced it.

**How it showed.** A home node had a line of 1 Mbit/s, and payments took 72% of it. One of its eight peers sent padding. Thousands of payments took over 10 s, and the slowest a minute.

**Cause.** On a congested line a peer was dropped once it had wasted more than the pool had lately grown. A flooder's share of a slow line is less than that. So it could spend all of its link's savings.

**Fix.** The pool's growth now excuses only what an honest peer might have sent:

- one copy of each payment in an answer that we asked for;
- one push of each payment that is in its slices, and that the pool took within five seconds;
- a funded sender's payment that the pool declines;
- a sixteenth of the growth, for offers.

A peer that wastes 128 KiB beyond that is dropped. It is blamed only as before. If it comes back, the rule holds for half a minute even though the line has cleared.
The slowest payment of that run now takes 3.6 s, against 3.3 s with no flood.

The cost: an honest pusher that is over five seconds behind may lose its link to a congested home node, and is dialled again.

**What was tried.** Excusing a pusher's share of the growth was not enough. The flooder lasted 13 s, and by then honest links had died.

**What is left.** A flooder with coins can send declined spends, which are still excused up to the pool's growth.

**A bug in that fix.** Payments of a payer that the node's ledger has yet to fund are not excused. If those were half of the traffic, a congested node dropped its honest pushers.
They were compared with the median of all peers, which does not push. A pusher is now also compared with the median pusher. So three hostile pushers of four could flood together, up to their budgets.

**Not a bug in the lab.** Four swarm seeds stayed late, because a dropped flooder's window of up to 512 KiB went on crossing the simulated line.
For a while the lab let only 64 KiB arrive after a close, and they passed. That was milder than real TCP, so it was undone. With 128 KiB one of them fails again.
What still arrives is whatever waits in the line's queue, and the flooder chooses how hard to fill that. These are the kB that arrived after the receiver closed, 2 s or 12 s into a flood over real TCP:

| line | queue | BBR | CUBIC |
| --- | --- | --- | --- |
| 1 Mbit/s | 0.2 s | 5, 11 | 24, 17 |
| 1 Mbit/s | 1 s | 124, 12 | 53, 98 |
| 1 Mbit/s | 5 s | 211, 11 | 53, 488 |
| 5 Mbit/s | 0.2 s | 15, 14 | 92, 118 |
| 5 Mbit/s | 1 s | 15, 14 | 92, 548 |
| 5 Mbit/s | 5 s | 15, 12 | 92, 859 |

So the lab is harsh for a short queue, and about right for a deep one. [A smaller window](flooder-left-a-queue.md) has since cured those seeds.

**Test.** `OneTraitorAtHome.ThatFloodsASlowLineIsDroppedWithinSeconds` and `Budget.AFlooderThatComesBackOnceTheLineIsClearCannotFillItAgain`.
Also `CongestedHomeNode.WhoseChainLagsKeepsItsHonestPushers` and `Line.WhatWasSentBeforeACloseStillTakesUpTheDownload`.

# One outbound peer filled a slow line for a minute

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

**A bug in the lab.** Four swarm seeds stayed late, because a dropped flooder's whole window of 512 KiB went on crossing the simulated line.
Real TCP does not do that. A sender flooded a line of 1 Mbit/s for 3 s, with CUBIC and BBR and queues of 0.1, 1 and 5 s, and then the receiver closed its socket.
Of the 81 to 211 kB that were written and unread, 15 to 59 kB still arrived, within 0.5 s. The lab now lets 64 KiB arrive, and those seeds pass with no change to the relay.

**Test.** `OneTraitorAtHome.ThatFloodsASlowLineIsDroppedWithinSeconds` and `Budget.AFlooderThatComesBackOnceTheLineIsClearCannotFillItAgain`.
Also `CongestedHomeNode.WhoseChainLagsKeepsItsHonestPushers`, `Line.AfterACloseOnlyWhatWasInFlightStillTakesUpTheDownload` and `SwarmFinding.AFlooderMakesNoPaymentLateOnASlowLine`.

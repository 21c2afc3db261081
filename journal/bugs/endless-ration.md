# A sender's ration of launches had no end, and two peers could impose it

**Found by.** Not recorded.

**How it showed.** A home node's first hops swallowed a burst of 2,000 payments, while messages queued for a second on its links. The node launched about 600 and then ten a second. At that pace a larger burst expires unsent. The same happened on a free line, when traffic was heavy and only two peers answered late.

**Cause.** Copies are rationed while the line is backed up, and nothing limited how long. But a queue need not be of the node's making, and may never clear. Also, two late peers make a node *strained*, which lengthens its timers. That counted as a backed-up line.

**Fix.** Only the measured median of the queues counts. And the ration ends 10 s after a payment's deadline, in time for the 30 s. The cost is one more copy of each payment on a line that is 16 s behind. Thirteen simulated runs of a busy wallet on a thin upload gave the same figures as before.

**Test.** `SendersDeadline.TwoPeersThatAnswerLateInARushDoNotGetItsLaunchesRationed` and `SendersDeadline.QueuesThatNeverClearDoNotHoldPaymentsBackUntilTheyAreLost`.

**Still open.** Behind such queues, most of a swallowed burst still misses the 10 s. The node can't tell them from queues that its copies would lengthen. `KnownIssue.ASwallowedBurstIsLaunchedInTimeBehindQueuesThatAreNotOfItsMaking` shows it.

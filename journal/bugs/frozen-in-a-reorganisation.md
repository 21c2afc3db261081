# A freeze during a reorganisation refused a waiting wallet

**Found by.** A developer, by reading.

**How it showed.** A submission that would be refused halfway through a reorganisation is held, and judged again at its end. If the node stood still for a second meanwhile, the wallet got `queue-full`.
Between two blocks of a new branch it got the old refusal, such as `unfunded`, though the next block had come and was yet to be read.

**Cause.** [A freeze starts a wallet's second again](refused-after-a-pause.md), but a held submission kept the deadline that it had been given. The wait for the next block also ran on through the freeze.

**Fix.** A held submission's deadline is worked out when it is needed. If the wait for a block ends during a freeze, it lasts until 0.25 s after that.

**Cost.** A true refusal can come 0.25 s later after a freeze.

**Test.** `LaterAnswers.AFreezeHalfwayThroughAReorganisation…` and `LaterAnswers.AfterAFreezeBetweenTheBlocks…`.

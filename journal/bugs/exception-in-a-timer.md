# An exception in a timer ended the process

**Found by.** Not recorded.

**How it showed.** A chain's policy threw while a timer ran, or its `explain` threw over a refusal that was answered late. The node exited.

**Cause.** Only a connection's turn had anything to catch exceptions.

**Fix.** A refusal whose `explain` throws gets the usual text. After any other exception the node logs `exception`, closes everything, and starts again from its disk, in the same process.
Going on would be worse: a block that was half applied gives wrong answers, and a timer that was taken and not set again leaves a payment unsent.

It costs what a restart costs: every link, and the wallets that were waiting. A port that the kernel chose changes. An exception during a start still ends the process.
At first a `SIGTERM` was lost if it came while the node closed everything. It now ends the process at once: `Restart.ASignalToStopIsNotLostBetweenTwoLives`.

**Test.** `Restart.AfterAnExceptionInATimerTheNodeStartsAgainFromItsDisk`, and `LaterAnswers.AnExceptionFromTheChainsExplainCostsOnlyItsDetail`.

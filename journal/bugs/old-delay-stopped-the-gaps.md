# One late answer stopped the search for missed payments at a full pool

**Found by.** The shops' swarm, with seed 61003582 and `--edges`.

**How it showed.** Two shops had neither a confirmed payment nor its gap 30 s after the block.

**Cause.** The search's clock stands still while most answers are late. These nodes had been paused, so their last answers were. Their pools were then full, so they asked for no tally that would have corrected the figure. The search asked nothing either, since it first waits 2 s by that clock.

**Fix.** A delay stops the clock only for 2 s after it was measured, or while that peer owes the search an answer.

**Test.** `Gaps.OneIsInTimeThoughTheLastAnswerBeforeThePoolFilledWasLate`.

# A node that had been paused refused the payments that it was checking

**Found by.** Its developer, with `scripts/fault-runs`.

**How it showed.** Seeds 3, 7 and 8 had 2 to 26 needless refusals. The first of each came within 7 ms of the end of a pause. The simulator had none.

**Cause.** A submission is refused if its second runs out before its signature is checked. That sheds load. But a pause also uses up the second of whatever is in that queue.
Only those that already waited for the disk were given more time, and only after a pause of over 1.1 s.

**Fix.** While wallets wait, the node looks at the clock every 50 ms. If it has stood still for 0.7 s, their second starts again.

**Cost.** A node that stalls for that long by itself may answer later than a refusal would have come.

**Test.** `LaterAnswers.AreNotRefusalsBecauseTheNodeWasFrozen…`.

# A short partition made a public node throttle itself

**Found by.** The swarm.

**How it showed.** `swarm --seed 820187` had payments up to 12 s late, after a partition of under two seconds. So did 24 of 40 other seeds of that scenario.

**Cause.** The fix for public nodes on slow uploads brought it. A node limits its upload if most of its peers answer late for a second.
The answers that the partition had caught were late, and no newer ones came for some seconds. So the node took its line for full, and halved what it served.

**Fix.** The limit now needs late answers to questions that were asked after the first sign of a queue. On a line that really is full, it may come up to one round of tallies later.

**Test.** `SwarmFinding.AShortPartitionIsNotTakenForAFullUpload`.

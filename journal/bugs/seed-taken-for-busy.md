# A seed that lost power in mid-answer is taken for busy

**Found by.** The swarm, in seed 14017366.

**How it showed.** 137 payments were late at a wiped home node, by a quarter of a second in those that we looked at. Four of 100 other dice on that scenario fail in the same way, by up to 3.4 s.

**Cause.** The node reached its only seed, which lost power before its answer got out. Three silent seconds on an open connection marked a seed as *busy*, until it next answered.
A node dials an absent seed four times a second, but [doubles its waits](../discovery.md#finding-a-seed-again) for a busy one. The seed was then down for seven more seconds.
It was back at 11.5 s, and the next dial came at 14.2 s. The judge excuses a wiped node only until its first dial succeeds.
A seed that is paused does the same, since its machine still takes connections. In `--shops` seed 14109485 the node noticed its return 5 s late.

**Fix.** A dial that finds the seed absent clears the mark. The seed then passes, and so do three of the four other runs. The fourth has one payment that is 49 ms late.
The 14,000 nodes of churn.toml form in 30 s in the simulator, with or without it, on the one seed that we ran.
Those figures are of a first version, which also began the doubling anew. An overloaded seed can look absent too, and quick retries once kept three seeds from answering.
So the doubling now goes on from where it was. A dial that such a seed leaves unanswered takes 2 s, which bounds the rest. It was not tried against an overloaded seed on real nodes.

**A dial that hangs.** In `--shops` seed 14116222 a seed had no power for 44 s. Each dial hung for 2 s, and the wait of 1.5 s began only then, so the return was noticed 2.7 s late. That wait now counts from the start of the dial.
Seed 12205577 had looked the same, and is not. Its sender reached the only seed just as that was wiped, and [had nobody else to dial](wiped-without-a-seed.md) for 6 s.

**Test.** `SwarmFinding.AWipedNodeIsInTimeThoughItsOnlySeedLostPower…` and `SwarmFinding.AStemLeavesInTimeAfter…`

# Overload: three times the peak

[Measured lag](admission-by-lag.md) has since replaced this cap. It remains as a floor.

## The problem

Up to 3,000 tx/s nothing may be refused. Above it a node may refuse, but what it acknowledges must still be on time. At
9,000 tx/s payments alone fill 86% of a home download. With no faults the relay carries that. With faults it does not, since a node that was away
must fetch what it missed while more keeps coming. All four overload runs of `scripts/fault-runs` had late payments.

## The cap

Every node sees the network's rate in its own pool. When that is too high, it caps its wallets at their present rate, scaled by how far the network is over.
No message is needed. A chance of refusal would have been simpler. But the rate is seen a second or two late, so it would go on refusing after the overload had ended.

The first cap began after three seconds above 6,000 a second, and aimed at 3,600. It had to be that slow, because payments that a fault has held back come in a rush that looks the same.
Traces showed three ways in which it let in too much:

- Before the first cut, the network had acknowledged some 35,000 payments.
- A partition or a crash took the rate below 6,000, and no cut came. Or it took it below the peak, and the cut ended.
- A node that was cut off saw no traffic at all, and took all that its wallets sent. After the heal that had to leave by a home upload.

What tells a rush from an overload is the node's own wallets: in a rush they go on as before. So such wallets are spared for ten seconds, and a false alarm refuses nothing.
A node that has just started has no "before". It [spares its wallets too](bugs/restart-in-a-rush.md).
That lets the cut come within two seconds, at 3,600, and aim at 3,170. [overload.hpp](../src/relay/overload.hpp) has the rules, and `overload_per_second` moves all those figures together.

## What was tried

The overload scenarios of `scripts/fault-runs` in the simulator, one run each. Seed 5 had no late payment there to begin with. The rules were tuned on these runs.

| each change adds to the last | late on 26 nodes: seeds 10, 15, 20 | on 11 nodes: seed 15 |
| --- | --- | --- |
| the first cap | 57, 2,358, 317 | 19,069 |
| a cut within two seconds | 2, 2,277, 65 | 12,770 |
| it is not eased at a node that has lost half its peers | 2, 667, 0 | 6,657 |
| nor for ten seconds at the others, unless the rate collapses | 2, 261 | 5,304 |
| a node hints that it holds much, before its own catch-up is over | 2, 0 | 666 |
| longer pages, asked for ahead, and a wider request window | 0, 0 | 241 |
| pages as before, and only one peer gets that hint | 0, 177, 0 | 1,341 |
| a node that is cut off takes only 20 a second | 1, 0 | 0 |
| it asks ahead as soon as few peers answer | 0, 0, 0 | 0 |

The longer pages were never committed: they held a thin link until it was taken for dead. Asking ahead with all eight peers made them list the same entries, so it is done only when few answer.
One hint is enough, since several peers would fetch the same payments through one upload.

Wrong guesses:

- *A cap that is below the network's means should rise at once.* A fault lowers the rate just when admitting more does most harm.
- *A node's wallets of two seconds ago show what is usual.* After a freeze that record was older than the spike, and a run at the peak refused 231 payments. A freeze now clears it.
- An older one: that stems filled the home uploads. Limiting them changed nothing.

## On real processes

One run each, on 32 cores that other work was using too. On 11 nodes, seeds 10 and 15 kept every promise; the others were not run.
On 26 nodes, at `6921fda`, seeds 5 and 20 did. In 10 and 15 the machine was overloaded before the first cut: 154 and 2,144 answers took over a second, and 202 and 100 payments were late.
At least two of seed 10's are of the first kind below, and were late by 0.4 s. On a much busier machine, earlier, seeds 10, 15 and 20 all failed, and 15 and 20 lost payments.

## One peer's word

A node refuses when most of its outbound peers report no room. Just after a restart it may have only one, and a traitor used that (swarm seed 125873).
One report now counts only if the node was told to dial no other peer, or has found no other for 5 s.

## What remains

- **The margin is thin where a node comes back empty into a partition.** A payment whose sender was wiped starts a new 10 s clock at its return, which binds nodes that have a whole pool to fetch. Nothing marks those payments.
  On four fresh seeds with 26 nodes, one run had 5 late payments, and on 11 nodes seed 20 has 3. Seed 3, at the peak on 70 nodes, has 14, and had 3 before. Each was late by under 2 s.
- **A node that is short of CPU sees too low a rate**, since it counts what its pool has taken. If all nodes are, the cut comes late or never.
- **A partition that begins before the first cut** leaves a lone node uncapped.
- **The shares are not kept fair.** Wallets that come back during an overload are spared at first, and the others are cut further to make room.
- A rush in the first seconds of a spike can still be taken for an overload.

# Losing most peers at once

## The problem

In `swarm --seed 52758` four payments were up to 1.3 s late at one home node. A log of its messages showed why. At 7.2 s a power cut took seven of its eight peers,
and the eighth was a withholder. The payments had just got out, having lost 3.5 s to withholders on their stems. The seven were back at 10.7 s, but a machine without
power closes nothing, so the node waited out its 5 s of silence until 11.8 to 12.3 s. New links and a catch-up, at 300 ms a round trip, took until 15.0.

One seed says little, so the options ran on its scenario with 300 seeds (`swarm --seed 52758 --print`, then `sim --seed N`). It is a harsh one: 60% of the public nodes
fail, and nearly a quarter of all nodes are hostile.

| silent peers are dropped | runs with a broken promise, of 300 | mean of the slowest payment |
| --- | --- | --- |
| after 5 s | 62 | 9.96 s |
| after 3.5 s, if over half are silent | 60 | 9.59 s |
| after 3 s, if over half are | 40 | 9.18 s |
| after 3 s, if six of eight are | 39 | 9.22 s |
| after 3 s, if over half are and another peer is still heard | 39 | 9.20 s |
| **the same, and a lapsed request goes to whoever last brought a body** | 37 | 9.23 s |

Asking that another peer be heard costs nothing here, and keeps a stall of the node's own line or process from ending all its links. A peer speaks every 2.5 s, so 3 s is
about the least. Seed 52758's slowest payment now takes 8.2 s.

The earlier drop broke the regression test of seed 6836. There a request went to a withholder and then, it seems, to two peers that had just been paused, 0.9 s each, because
peers that had never let one lapse were asked in the order of their ids. The last row mends that seed, and is within chance on the 300. On 200 seeds of 6836's scenario,
89 runs broke a promise before, 55 with the earlier drop, and 53 with both.

Probing silent peers was not tried. It would help in the simulator, where a machine that is back answers with a reset, but real TCP queues the probe behind its own
retransmissions. Dialling replacements while keeping the silent links would gain no more time, and needs spare slots in both diallers.

## A late answer is evidence too

With the new fluff and stem, 17 of those 300 runs broke a promise, and seed 52758 was one of them again, by 0.3 s. A node now asks each peer for a tally every 2 s, so it need not wait for
a keep-alive. A peer also counts as silent when its answer is 0.6 s late and it has said nothing for 2 s. Tallies are staggered, so most peers are never in that state by chance. Seed 52758 now passes. Over the 300 seeds the slowest payment's mean is 8.6 s, and some runs are still late.

## What was left

[A later fix](bugs/outage-noticed-late.md) dials replacements while it keeps the silent links. Before it, some runs of that scenario were still late. In the four that were traced on the earlier protocol, both stems were swallowed, which takes about 4.4 s, and the power cut came before
the payment had reached the home node by a tally. Then 3 s of silence, a new link and a catch-up don't fit. No timer of the fluff is long enough to give that back.

# The testnet across machines

14,000 real nodes need some hundreds of machines, which must act as one experiment with nobody in charge.
[docs/research/cluster.md](../docs/research/cluster.md) says how to use it. Numbers in brackets are single runs in [results/cluster/](../results/cluster/README.md).

## Decisions

Of the alternatives named here, none was built. [Trunks](#trunks) came later.

- **A timetable, and no barrier.** A barrier waits for a lost machine, or needs somebody to give up on it. With a start time each
  machine keeps to the plan alone, and says if its nodes had not settled. The price is that no run ends early.
- **Each lab emulates its own node's half of a link.** A node's caps are shared by all its links, so they can only be kept on its own machine.
- **Every machine signs every payment beforehand.** Signatures are deterministic and time 0 is known, so each learns all ids without being told.
- **The record is a log of what the readers saw, not a summary at the end.** Playing it back makes the same `PoolHistory`, so one format
  serves the merge and a machine that rejoins, and a pool that changed across a real power loss is caught. It takes 3.4 bytes a delivery, and
  121 million were merged and judged in 2.0 s on 8 cores (12).
- **Outages are found, not declared.** The records know when to 20 ms, or 200 for a cut. But what is found excuses nodes, and a starved
  machine looks paused, so the merge must be told how many to expect. In runs 03, 07 and 11 it found the three that were made, and in the others none.
- **Clocks are corrected once.** They were up to 87 ms apart, and drifted by some 3 ms in a run. The uncertainty stayed under 7 ms.

## Trunks

At first each link between machines was a TCP connection of its own. The first full-size runs (13, 14) failed with every machine overloaded, and a round trip between
machines that had taken 4 ms took 24. A third of the cores went to the machines' network, so we measured what it charges for. One machine exchanged messages with 64 others:

| connections | messages a second, each way | MB a second | cores |
| --- | --- | --- | --- |
| 1,024 | 10,240 | 7.2 | 1.59 |
| 1,024 | 10,240 | 0.5 | 1.55 |
| 256 | 2,560 | 7.2 | 0.49 |
| 64 | 2,560 | 7.2 | 0.22 |

Bytes are free, and a message costs 150 µs. We had turned a trunk for each pair of machines down, because a pair shares only a few links, whose messages
seldom coincide. **That missed that they need not coincide.** An emulated link takes 12 to 200 ms, and it does not matter on which machine the bytes spend them. So they are stamped, wait at
the sender until 10 ms before they are due, and travel with whatever else is waiting. The real network's delay then falls inside the emulated one, where it used to be added at every hop.

1,488 nodes on 16 machines, which is the density of run 13, for 40 s. One run each, in turn, on the same machines:

| | to 99%: p50 / p99, s | acknowledged, p99 | median machine busy | the worst machine's links, late at p99 |
| --- | --- | --- | --- | --- |
| a connection for each link (17) | 1.09 / 2.67 | 108 ms | 79% | 38 ms |
| **trunks** (18) | 0.95 / 2.72 | 8 ms | 62% | 4 ms |
| and threads that poll once a millisecond (19) | 0.96 / 2.82 | 8 ms | 63% | 4 ms |
| the simulator | 0.93 / 2.67 | 4 ms | | |

Polling was to save wake-ups, saved nothing, and was never committed. Routing through a grid of machines would make fewer packets still, but one machine's failure would then cut links that are not its own.

The price is that a real fault now hits a trunk, and the lab must see that nodes still meet what they would on connections of their own. An independent review measured that, and these were wrong at first:

- New links went on the oldest trunk that was heard. But after a cut TCP's two directions recover seconds apart. They now take the newest.
- A heal reached the nodes up to 1 s late, where it had taken 14 ms. It now takes up to 216 ms.
- Stamps from a clock that ran ahead were clamped, which made a round trip 1.5 ms *shorter* than planned. Hold-ups of over a second showed in no lateness.

One thing is as it was: a link into a host with a very high cap, which does not read, swallows megabytes.

### Coming back on a full machine

With outages, that density still broke promises. The late nodes of the first such run were public ones, which need twice a home node's CPU and had an equal share.

| 1,488 nodes on 16 machines, with outages | violations | caught up, s | median machine busy |
| --- | --- | --- | --- |
| trunks (21) | 22 late | 24.7 | 65% |
| public nodes get 2.4 shares (22) | 24 late, 2 unanswered | 22.6 | 68% |
| and a catch-up blames no pusher (23) | 11 late, 1 unanswered | 19.3 | 67% |
| and [the rest of that work](node-cost.md#catching-up-on-a-twelfth-of-a-core) (25) | none | 11.2 | 45% |

The shares alone cured nothing: the late nodes were then at home. And the last row had faster machines, so it does not show that the changes to the node were enough.
We therefore ran the full size at 70 nodes a machine, and not at 93.

## What a node costs

Before trunks, in cores under load. The nodes are means over all machines; the lab and the network are `top` on one machine.

| | home node | public node | the lab, for each node | the network's tunnels, for each node |
| --- | --- | --- | --- | --- |
| 400 tx/s (11) | 0.030 | 0.066 | 0.011 | 0.023 |
| 3,000 tx/s (09) | 0.22 | 0.39 | 0.057 | 0.10 |

From 16 machines to 48, at 64 nodes each, the tunnels went from 1.3 cores to 1.5 and nothing else moved. With trunks, on 200 machines at 70 nodes each (26), they took 1.0,
the lab 0.8 and the nodes 2.5.

## Against the simulator

| | real: p50 / p99, s | simulated | real: home overhead | simulated | real: caught up, s | simulated |
| --- | --- | --- | --- | --- | --- | --- |
| 1,024 nodes (06) | 0.93 / 1.93 | 0.93 / 1.96 | 3.6% | 3.6% | | |
| 160 nodes at 3,000 tx/s, one machine failing (09) | 0.99 / 3.14 | 0.86 / 2.56 | 15.0% | 13.4% | 17.0 | 8.0 |
| 1,024 nodes with faults (10) | 1.44 / 7.88 | 1.00 / 3.48 | 11.3% | 7.4% | 20.2 | 4.2 |

The simulator ran at commit b106dff. They agree until a machine comes back. Then its nodes share 8 cores for a backlog that each simulated node has a core for.

## At full size

200 machines, at `87bc452`. Each run was made once. The simulator ran the same scenario and seed.

| | real: p50 / p99, s | simulated | real: home overhead | simulated | real: caught up, s | simulated | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 14,000 nodes (26) | 1.16 / 2.98 | 1.11 / 2.92 | 2.07% | 2.04% | | | none |
| the same with outages (27) | 1.21 / 3.29 | | 3.27% | | 12.0 | | none |
| the same with the plan's faults (28) | 1.25 / 3.68 | 1.16 / 3.72 | 3.41% | 3.45% | 9.9 | 4.6 | none |
| 2,800 at 3,000 tx/s, one machine failing (29) | 1.07 / 1.92 | 1.04 / 1.89 | 1.97% | 1.88% | 15.5 | 9.8 | none |
| 3,920, the same (30) | 1.23 / 2.14 | 1.09 / 1.94 | 2.03% | 1.65% | 27.4 | 9.4 | none |

Without faults the two are within 4%, and with the plan's within 8%. So the simulator was right about run 13, and the machines were wrong. They part where cores are short: in catching up, where a machine's nodes share 8 cores,
and in run 30, where 59 machines were overloaded and the home overhead is 23% apart. That is about the largest network that those cores could check at 3,000 tx/s.

The slowest payments of 27 and 28 took 10.3 and 10.8 s from their acknowledgement. The promise restarts its clock after a fault, and by that none was late.

### The first attempt

250 machines were wanted and 150 could be had, so it ran at 93 nodes a machine, without trunks. Every machine reported itself overloaded.

| | real: p50 / p99, s | simulated | real: home overhead | simulated | violations |
| --- | --- | --- | --- | --- | --- |
| 14,000 nodes (13) | 2.07 / 3.93 | 0.99 / 2.73 | 3.1% | 2.0% | **415 late, 2 unanswered** |
| the same with outages (14) | 2.50 / 10.14 | | 5.2% | | **5,383 lost, 866 late, 11 unanswered** |
| 8,400 with those outages (16) | 1.16 / 3.62 | | 3.3% | | none |
| 2,000 at 3,000 tx/s, one machine failing (15) | 1.19 / 2.40 | 0.96 / 1.90 | 2.5% | 2.2% | none |

The simulator was not within 20% of 13 or, on times, of 15. In 13 the lab's own links ran 182 ms late at p99, a round trip between machines took up to 114 ms, and a payment crosses a dozen links.

In 13 no payment took over 5.7 s to 99%. The late ones that were kept as examples are all one node's entries, which showed a second after their time; a disk stalled in that run. In 14 the examples of *lost*
are on the paused machine, whose 93 nodes had not caught up after 30 s; the slowest catch-up ended after 38. Those of *late* are on the cut-off machines.
Run 16 was not a retry of 14: it is a smaller network, run to tell the machines' share from the protocol's.

A wrong guess: that 100 nodes a machine, which had run cleanly on 10 machines (02), would do so on 150. With almost no link inside a machine, the network's share of the cores is larger.

## What broke

- **Too many nodes on a machine.** 100 nodes left a fifth of a machine idle, and ran well (02) until a fault. A returning machine then needed up to 28 s to
  catch up, and being a tenth of the network it made 1,081 payments late (03). With 64 the same outages broke nothing (07, 11), but a longer
  partition of a slow machine did (10).
- **A node that was catching up kept wallets waiting** for over a second (08). An outbound peer's visit could take several messages without a look at the
  clock, which is long on a thirteenth of a core. A turn now ends between messages. The longest wait fell from 1.32 s to 0.90 on the same machines (10),
  though the nodes' priority changed too.
- **A small side of a partition fell apart.** With 2 machines of 48 cut off, a node's 64 listed peers hold two or three on its own side, and for some none. So
  payments made there wait for the heal. The promise excuses those of the first 10 s. The next ones have 5 s from the heal of a 15 s
  partition, and five took up to 5.8 (12). The simulator passes that plan at 50 tx/s, and with `--set fault.2.seconds=25` has 30 late, so the machines are not the cause.
  There were two causes. The lab told a node of only 64 peers, and with `--connect` it may dial no other, so no design could have passed; it now lists 320, which is
  still fewer than discovery teaches. And a node with no link dialled only 16 at once, each for 2 s; now 64, or 40 with discovery. small-side.toml in the simulator,
  3,500 nodes at 25 tx/s, seeds 1 to 3, p99 to 99%: 11.0, 4.8 and 6.8 s with the longer list alone, and 3.5, 2.9 and 3.0 s with both. With the short list (50 tx/s, seed 1) 33 were late.
  With discovery, 12.2, 5.0 and 4.1 s became 7.2, 2.9 and 3.4 s, but on seed 1 one node of 140 still stayed alone until the heal, which [spare addresses](discovery.md) have since mended.
- **A record of another version read as that of a lost machine.** It is now an error.

Wrong guesses:

- *Nodes should give way to the lab by more.* 15 nice levels in place of 5 cut the worst machine's link lateness from 44 ms to 12, together with
  waking links once a millisecond. But the median time to 99% rose from 1.02 s to 1.40 (02, 04). Switching priorities within one run showed that 15 was
  worse and no other level much better, and that real-time threads cost the lab a third more CPU time. It went back to 5, and is now 6 at home and 2 for public nodes.
- *The kernel had lost count of busy time,* when machines at 67% by their threads' own clocks showed 53% or less. Its ticks added up. Wakes on whole
  milliseconds had put the work between them. At 977 µs, `top` shows 53% busy where its processes add up to 53% (12).

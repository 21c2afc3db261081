# Where things stand

## Misses

| target | measured |
| --- | --- |
| An independent attack on the wire finds nothing serious | Four rounds each found something: 16 findings, of which 11 are fixed, 2 are bounded and 3 are left. [attack.md](attack.md) |
| The core a quarter smaller | It grew, from 7,058 lines to 7,876, and to 8,807 with Larkspur's rules. Independent constants fell from 149 to 115. [library.md](library.md), [special-cases.md](special-cases.md) |
| An honest payment covered within 3 s at p99 | Met without faults (1.8 s in bursts). 4.0 s on overspenders.toml, which has faults and cheats. |
| The simulator within 20% of real runs | Met at 14,000 nodes and on small.toml. Not on the time to catch up, nor on the home overhead of the 3,920-node spike (23%), where real nodes were short of cores: [cluster.md](cluster.md). |
| Spies right at most 50% of the time on their surest 5% | 69% on spies.toml, 84% on black-holes.toml and 95% on censor.toml. No design met it together with the time limits: [embargo.md](embargo.md). |
| dropping-spies: hit rate 13%, precision 12%, public senders 15% | 13.1%, 12.8% and 17.6%. Echoes: [embargo.md](embargo.md). |
| No violations in 20 real runs with random faults | 16 of 20: all those at up to 3,000 tx/s. All four at 9,000 had late payments, where three had before, and none lost any: below, and [overload.md](overload.md). |
| No violations in random simulated scenarios | At `3634f6f`, seeds 20,001 to 30,002: none, where `5504196` had one; and one with `--shops` (seed 22919, a late payment). Earlier, at `ce2d85a`: in `swarm --seed 81192` a payment is 1.4 s late: its sender came back from a power loss, and three stems in a row went to withholders. The earlier failure, seed 52758, is mended, but its scenario, in which 60% of the public nodes lose power among withholders, has late payments on 43 of 300 other seeds: [outages.md](outages.md). |
| Catching up over slow links | slow-links.toml with a fifth of the nodes without power for 15 s takes 34 s, where it took 32 before fresh payments were put first: [node-cost.md](node-cost.md). |
| A node needs only one seed | A wiped node stays alone while its only seed is down, and payments are then late: 7 of 1,000 random scenarios. [discovery.md](discovery.md). |
| Any side of a partition keeps the promises | Sides of 4% and 2% now do, and much smaller ones will fall apart. [discovery.md](discovery.md), [cluster.md](cluster.md). |
| 700,000 deliveries a CPU-second | Met on 1 to 3 threads (750,000 to 960,000). On all 32, which share cores, 570,000 to 650,000. The quarantine has since cost about a tenth. `ea7347d` is slower again: 560,000, 589,000 and 629,000 on 2,800 nodes and 4 threads, against 604,000, 779,000 and 899,000 for `5504196`, timed alternately. |
| An idle home node under 20 MB a day | 13.8 in socket bytes, but 100 with TCP/IP headers: [node-cost.md](node-cost.md). |

## The simulator

`make figures` rewrites both tables. The default's rows are the worst of seeds 11 to 15 for the three privacy scenarios, seed 11 for repeat-senders, and 11
to 13 for the rest; none of those seeds was tuned on. The README's eight scenarios are at `98897c0`, and the others at `87bc452`. The baselines' rows are seed 1, at `476eade` or `d3bdad4`. Their spike was
stopped at full size, having passed 33 GiB. "Never" means not by the end of the run. With skewed load (spike, repeat-senders) a few busy senders decide the
hit rates, and the promise is not judged.

<!-- figures: speed -->

| scenario | design | seconds to 99%: p50 / p99 / max | home overhead | network overhead | catch-up, s | violations |
| --- | --- | --- | --- | --- | --- | --- |
| normal | default | 1.06 / 1.91 / 2.15 | 2.1% | 7.0% |  | none |
| normal | textbook | 5.77 / 7.12 / 16.73 | 105.8% | 98.7% |  | **13 late** |
| normal | diffusion | 5.64 / 6.78 / 7.88 | 105.8% | 98.6% |  | none |
| spike | default | 1.15 / 2.07 / 2.34 | 2.8% | 6.2% |  | none |
| spike | textbook, 1,400 nodes | 15.29 / 34.58 / never | 166.5% | 159.3% |  | **44,451 lost**, **59,905 late**, **79 invalid** |
| spike | diffusion, 1,400 nodes | 15.53 / 34.43 / 42.87 | 172.5% | 169.2% |  | **48,187 lost**, **62,137 late**, **82 invalid** |
| hostile | default | 1.37 / 4.65 / 6.50 | 3.8% | 10.4% |  | none |
| hostile | textbook | 6.70 / never / never | 117.4% | 99.7% |  | **1,293 lost**, **3,335 late** |
| hostile | diffusion | 6.29 / 7.70 / 10.00 | 108.4% | 99.4% |  | **1 late** |
| partition | default | 1.22 / 5.56 / 8.59 | 21.4% | 25.7% | 5.96 | none |
| partition | textbook | 5.55 / 58.35 / never | 231.2% | 218.9% | never | **310 lost**, **683 late** |
| partition | diffusion | 5.41 / 9.01 / 12.40 | 223.8% | 211.9% | 11.69 | none |
| spies | default | 1.12 / 2.02 / 2.26 | 4.1% | 10.4% |  | none |
| spies | textbook | 5.81 / 7.17 / 8.32 | 105.7% | 98.3% |  | none |
| spies | diffusion | 5.68 / 6.90 / 8.61 | 105.7% | 97.7% |  | **6 private** |
| black-holes | default | 1.21 / 3.78 / 5.30 | 4.2% | 10.8% |  | none |
| black-holes | textbook | 5.84 / never / never | 105.9% | 97.6% |  | **585 lost**, **1,493 late** |
| black-holes | diffusion | 5.63 / 6.86 / 8.24 | 105.8% | 98.0% |  | **6 private** |
| dropping-spies | default | 1.40 / 4.56 / 5.73 | 4.2% | 10.8% |  | none |
| dropping-spies | textbook | 5.95 / never / never | 105.9% | 97.7% |  | **1,155 lost**, **2,680 late** |
| dropping-spies | diffusion | 5.63 / 6.86 / 8.24 | 105.8% | 98.0% |  | **6 private** |
| repeat-senders | default | 1.14 / 3.29 / 5.05 | 11.9% | 25.5% |  | none |
| repeat-senders | textbook | 5.58 / 83.17 / never | 108.0% | 100.0% |  | **1,134 lost**, **2,842 late** |
| repeat-senders | diffusion, 1,400 nodes | 4.83 / 6.27 / 7.90 | 107.5% | 100.1% |  | none |
| small | default | 0.78 / 1.64 / 2.32 | 26.6% | 22.1% |  | none |
| small | textbook | 2.87 / 5.91 / 7.98 | 100.4% | 102.1% |  | none |
| small | diffusion | 2.74 / 5.36 / 6.36 | 101.9% | 96.6% |  | none |
| paper | default | 1.39 / 1.43 / 1.45 |  | 73.1% |  | none |
| paper | textbook | 3.43 / 5.84 / 8.28 |  | 106.2% |  | none |
| paper | diffusion | 2.67 / 3.67 / 4.18 |  | 96.1% |  | none |

<!-- end -->

<!-- figures: privacy -->

| scenario | design | hit rate | home | public | precision | home | public | surest 5% | unmasked |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| spike | default | 13.0% | 14.2% | 28.0% | 11.0% | 11.3% | 9.5% | 100.0% | 12.4% |
| spike | textbook, 1,400 nodes | 19.5% | 17.7% | 36.2% | 23.9% | 27.6% | 3.0% | 100.0% | 16.7% |
| spike | diffusion, 1,400 nodes | 99.9% | 100.0% | 100.0% | 99.9% | 99.9% | 100.0% | 100.0% | 99.9% |
| spies | default | 11.2% | 11.3% | 15.4% | 10.1% | 10.2% | 12.5% | 69.2% |  |
| spies | textbook | 10.5% | 10.7% | 11.7% | 9.6% | 10.6% | 4.1% | 100.0% |  |
| spies | diffusion | 62.6% | 69.7% | 56.9% | 61.1% | 66.5% | 30.6% | 100.0% |  |
| black-holes | default | 12.1% | 12.2% | 15.1% | 11.2% | 11.3% | 12.2% | 84.2% |  |
| black-holes | textbook | 14.5% | 15.4% | 15.0% | 13.6% | 15.0% | 5.6% | 100.0% |  |
| black-holes | diffusion | 63.5% | 70.3% | 58.2% | 62.0% | 66.9% | 34.4% | 100.0% |  |
| dropping-spies | default | 13.1% | 13.2% | 17.6% | 12.8% | 13.0% | 14.2% | 100.0% |  |
| dropping-spies | textbook | 16.3% | 17.3% | 16.7% | 15.5% | 16.8% | 7.6% | 100.0% |  |
| dropping-spies | diffusion | 63.4% | 70.2% | 57.8% | 62.2% | 67.1% | 33.4% | 100.0% |  |
| repeat-senders | default | 11.5% | 10.6% | 21.4% | 12.1% | 12.0% | 14.8% | 100.0% | 11.1% |
| repeat-senders | textbook | 68.2% | 74.1% | 62.6% | 26.5% | 28.2% | 22.7% | 100.0% | 69.3% |
| repeat-senders | diffusion, 1,400 nodes | 98.5% | 98.9% | 98.6% | 90.2% | 90.9% | 86.7% | 100.0% | 98.6% |
| paper | default | 14.3% |  | 14.3% | 13.9% |  | 13.9% | 97.8% |  |
| paper | textbook | 11.0% |  | 11.0% | 7.9% |  | 7.9% | 80.0% |  |
| paper | diffusion | 32.7% |  | 32.7% | 29.4% |  | 29.4% | 71.1% |  |

<!-- end -->

The baselines' `invalid` are honest peers that dropped each other as wasteful, once the offers alone had swamped home links.

- `larkspur-lab sim scenarios/paper.toml --seeds 1..10`: first-spy has <!-- figures: paper -->recall 0.101 and precision 0.061<!-- end -->; the Dandelion++ authors' simulator gives 0.099 and 0.056.
- `larkspur-lab swarm --seeds 1..10000`: no violations, at `452f9bf`. The first pass had three: [bugs.md](bugs.md).
  With chains, cheats and discovery in it, seeds 50,001 to 53,000 had two, at `59a6007`. 50660 was the judge's mistake, and is mended; so is 52758.
- spike.toml does not drift: the worst second's p99 was <!-- figures: drift -->2.07 to 2.09 s in the spike's first five seconds, and 2.07 to 2.09 s in its last five<!-- end -->. Nothing was refused.
- On a graph that discovery made (`--seed 11 --set discovery.seeds=3 --set discovery.forming=60`), spies, black-holes and dropping-spies give hit rates
  of <!-- figures: discovered -->10.4%, 11.7% and 12.5%, and p99s of 1.98, 3.74 and 4.52 s<!-- end -->. churn.toml forms in 30 s and breaks no promise.
- Speed, three runs on a quiet 32-core machine at `476eade`: normal.toml's 168 million deliveries took 9.8, 10.6 and 12.2 s in 3.2 GiB, about three times faster than
  its 30 s of load. `bench/simulator.sh scenarios/normal.toml --set load.seconds=3 --set drain=4` gave speed-ups of 12.6, 13.6 and 14.1. A spike takes 16 GiB.

**After the last fix**, at `ce2d85a`, each scenario once more with `--seed 41`. repeat-senders unmasked 13.7% of keys on this seed. With the default design, seed 21 had broken no promise at `59a6007` either.

| scenario | seconds to 99%: p50 / p99 / max | home overhead | hit rate: all / public | violations |
| --- | --- | --- | --- | --- |
| normal | 1.06 / 1.92 / 2.13 | 2.1% |  | none |
| spike | 1.16 / 2.08 / 2.33 | 2.8% | 11.0% / 26.1% | none |
| hostile | 1.41 / 4.66 / 6.43 | 3.6% |  | none |
| partition, caught up in 6.3 s | 1.17 / 5.47 / 7.94 | 18.3% |  | none |
| spies | 1.13 / 2.03 / 2.20 | 4.1% | 10.0% / 11.6% | none |
| black-holes | 1.20 / 3.75 / 4.67 | 4.2% | 11.8% / 12.9% | none |
| dropping-spies | 1.42 / 4.54 / 5.63 | 4.3% | 12.6% / 15.1% | none |
| repeat-senders | 1.15 / 3.10 / 4.71 | 11.9% | 11.0% / 13.2% | none |
| small | 0.73 / 1.61 / 2.28 | 26.2% |  | none |
| paper, which runs the textbook design | 3.65 / 11.32 / 21.21 |  | 10.6% / 10.6% | 15 late |

Since `b106dff` the default has become 0.1 to 0.2 s slower, which bought promise 5 under dropping spies ([embargo.md](embargo.md)), and takes a second longer to catch up after partition.toml's heal.

**From 1,400 to 140,000 nodes.** growth.toml, seed 11, one public node in seven, at `ce2d85a`; no violations. The last three columns are for each payment, at a home node, the mean
public node and the busiest. A tenfold network costs about 0.15 s, and the mean node does no more work; the busiest is bounded by its 120 slots.
The largest run takes 14 GiB and 11 CPU-minutes.

<!-- figures: growth -->
| nodes | seconds to 99%: p50 / p99 / max | home overhead | network overhead | messages | signature checks | bytes sent |
| --- | --- | --- | --- | --- | --- | --- |
| 1,400 | 0.91 / 1.75 / 1.98 | 3.5% | 7.4% | 0.19 / 5.50 / 8.19 | 1.00 / 1.02 / 1.15 | 4 / 2,227 / 3,976 |
| 4,200 | 0.99 / 1.82 / 2.00 | 2.7% | 6.9% | 0.18 / 5.39 / 8.68 | 1.00 / 1.01 / 1.12 | 1 / 2,230 / 4,730 |
| 14,000 | 1.04 / 1.90 / 2.07 | 2.4% | 6.7% | 0.18 / 5.34 / 10.16 | 1.00 / 1.00 / 1.10 | 1 / 2,232 / 4,896 |
| 42,000 | 1.10 / 1.95 / 2.10 | 2.3% | 6.7% | 0.18 / 5.30 / 9.80 | 1.00 / 1.00 / 1.09 | 0 / 2,232 / 4,725 |
| 140,000 | 1.17 / 2.03 / 2.20 | 2.3% | 6.7% | 0.18 / 5.26 / 10.15 | 1.00 / 1.00 / 1.08 | 0 / 2,233 / 5,105 |
<!-- end -->

**The chain**, seed 11, at `ce2d85a`. On double-spend.toml, 14,000 nodes, a pool holds both spends after <!-- figures: alerts -->1.02 / 1.80 / 2.25 s<!-- end --> (p50 / p99 / max).
Spam is offered at 30,000 a second through all wallets, and as much again by a tenth of the public nodes; 1,400 nodes. [spam.md](spam.md) says more.

<!-- figures: spam -->
| spam | honest payments, seconds to 99%: p50 / p99 / max | home overhead | most KiB of it in a pool | honest refused | violations |
| --- | --- | --- | --- | --- | --- |
| `spam-unfunded` | 1.03 / 1.96 / 3.62 | 134% | 0 | 0 | none |
| `spam-zero-fee` | 1.03 / 1.98 / 4.06 | 134% | 0 | 0 | none |
| `spam-conflicts` | 1.10 / 2.35 / 3.58 | 255% | 759 | 0 | none |
| `spam-large` | 1.13 / 2.28 / 3.86 | 237% | 512 | 0 | none |
| `spam-small` | 1.00 / 1.95 / 3.71 | 129% | 512 | 0 | none |
<!-- end -->

## Strangers and shops

At `3634f6f`, unless another commit is named.

| what | command | result |
| --- | --- | --- |
| The censor, 14,000 nodes | `larkspur-lab sim scenarios/censor.toml --seed 11` | No violations. p99 2.34 s and 10.8% named, against 2.02 s and 11.2% for spies.toml. |
| Every inbound slot hostile, at `ea7347d` | `bench/hostile_inbound.py`, three runs | Slowest payment 1.35 to 1.43 s. Wallets at p99: 46, 51 and 63 ms. |
| A shop's promises, simulated | `larkspur-lab swarm --shops --seeds 20001..30002` | None broken. |
| A shop's promises, on real nodes | `python3 -m tests.promises 'shops-*' alerts --seed 300 --runs 2 --home 4 --rate 150` | 14 runs, no violations. |
| Covered, in bursts of 20 | `larkspur-lab sim scenarios/bursts.toml --seed 31` | 1.76 s at p99. |
| Filling the pools for 30 minutes | `larkspur-lab sim scenarios/pool-filler.toml --seed 31` | None of 18,017 honest payments refused. |
| Funded spam, 140 nodes, seeds 11 to 13 | `scenarios/spam-{small,large,conflicts}.toml` | Network overhead 38, 37 and 52%, against 71, 58 and 71% before `Excess`. Home overhead 154, 141 and 176%, against 174, 172 and 178%. |

## Real processes

These runs predate the present wire format.

**At full size**, on 200 machines, no run broke a promise: [cluster.md](cluster.md#at-full-size) has them beside the simulator, and the earlier ones that did.

**Against the baseline.** `larkspur-lab testnet scenarios/small.toml`, 70 nodes, run alternately on a quiet 32-core machine. No run broke a promise.

| seed | `baseline`: p50 / p99 / max | home overhead | `452f9bf`: p50 / p99 / max | home overhead |
| --- | --- | --- | --- | --- |
| 31 | 1.13 / 5.08 / 6.35 | 115% | 0.70 / 1.53 / 1.74 | 25.6% |
| 32 | 3.86 / 5.33 / 6.67 | 115% | 0.66 / 1.49 / 1.71 | 26.1% |
| 33 | 4.01 / 5.37 / 6.89 | 116% | 0.68 / 1.52 / 1.69 | 26.5% |

Again on a quiet machine, with the chain's code in. On seed 51 the baseline was the faster at p99; with skewed load, the routes that a few busy wallets draw decide its tail.

| seed | `baseline`: p50 / p99 / max | home overhead | `b106dff`: p50 / p99 / max | home overhead |
| --- | --- | --- | --- | --- |
| 51 | 0.83 / 1.31 / 1.50 | 113% | 0.71 / 1.53 / 1.73 | 25.9% |
| 52 | 4.07 / 5.01 / 6.77 | 118% | 0.69 / 1.53 / 2.17 | 26.1% |
| 53 | 0.73 / 4.60 / 6.52 | 115% | 0.64 / 1.50 / 1.69 | 26.3% |

And after the last fix, with the simulator on the same seeds:

| seed | `baseline`: p50 / p99 / max | home overhead | `ce2d85a`: p50 / p99 / max | home overhead | simulated | home overhead |
| --- | --- | --- | --- | --- | --- | --- |
| 61 | 0.80 / 4.71 / 6.60 | 115% | 0.71 / 1.57 / 2.08 | 26.8% | 0.71 / 1.58 / 2.25 | 27.0% |
| 62 | 0.86 / 4.86 / 6.70 | 115% | 0.66 / 1.52 / 2.26 | 26.5% | 0.65 / 1.53 / 2.27 | 26.4% |
| 63 | 4.16 / 5.31 / 6.83 | 119% | 0.82 / 1.68 / 2.28 | 26.9% | 0.83 / 1.68 / 2.36 | 26.4% |
| 64 | 3.99 / 5.55 / 6.88 | 119% | 0.79 / 1.66 / 2.37 | 26.8% | 0.79 / 1.66 / 2.25 | 26.8% |

The overhead is ten times the full network's because 60 home nodes carry the stems, and start the fluffs, that
12,000 would share.

**The hour.** `larkspur-lab testnet scenarios/hour.toml`, 25 nodes at `788fb20`, which is before the overdraft and the clock's probation; [the record](../results/hour.json).
1,348,975 were acknowledged, through 364 blocks and random faults of every kind, with no violations: 0.67 / 3.01 / 7.48 s to 99%. From minute 20, when entries begin to expire,
the 16 nodes that were never wiped stayed within 3 MiB in each ten minutes' peak: 32 to 42 MiB at home, and 51 to 54 in public. Their disks went from 155 to 164 MiB, and were
at 160 from minute 30 to 50. **A wiped node takes more**, up to 85 MiB: it is given every block again, and remembers the ids that it never held for 70 minutes. A snapshot avoids that.

**Double spends and spam**, seed 11, at `59a6007`, with the settings in each file's comment. On 70 nodes a shop's live stream flagged a double spend after 0.73 / 1.48 / 1.74 s.
On 24 nodes, no spam broke a promise or got an honest payment refused:

| spam | honest payments, seconds to 99%: p50 / p99 / max | offered a second, by wallets + own nodes |
| --- | --- | --- |
| unfunded | 0.53 / 1.95 / 3.06 | 29,994 + 29,046 |
| zero-fee | 0.54 / 1.78 / 3.39 | 29,992 + 29,653 |
| conflicts | 0.69 / 3.09 / 4.14 | 29,037 + 29,355 |
| large | 0.58 / 2.45 / 3.34 | 29,961 + 27,279 |
| small | 0.61 / 2.98 / 3.84 | 29,824 + 29,964 |

**CPU at 3,000 tx/s.** `bench/node_cost.py`, 8 public nodes with 120 real peers each, alternately, in bare signature checks timed during the same run:

| | home node | public node | payments refused | acknowledgement p99 |
| --- | --- | --- | --- | --- |
| `baseline` | 1.10, 1.15, 1.10 | 1.75, 2.05, 1.94 | 221, 233, 0 | 225, 380, 1,110 ms |
| `476eade` | 1.09, 1.09, 1.10 | 1.76, 1.74, 1.76 | 0, 0, 202 | 472, 488, 614 ms |

Both targets (1.5 and 2) are met, and the home node's was met before. Against the *fastest* check of each run they would be 1.7 and 2.8. The 121 nodes
saturate 32 cores, which accounts for the last two columns and flatters the first two, since a starved node works in larger batches. With room to spare, a home node
took 1.37 checks.

**Ten minutes at 3,000 tx/s**, 7 nodes at `78576bb`, beside simulations: all 1,800,000 were in every pool. Acknowledgements took 42 ms at p99 (12 to 72 ms by the
minute, following the machine's load), and the p50 to a home pool stayed between 1.21 and 1.24 s. [node-cost.md](node-cost.md) has the command, memory and traffic.

**Repeated at `452f9bf`, on a quiet machine**, once each:

- small.toml with 60 + 360 nodes, seed 41: no violations; 0.82 / 1.65 / 1.81 s to 99%; overhead 6.3% at home and 8.3% in all.
- Holding 480,000 transactions: 25.3 MiB at home (29.7 if it sends 1,500 a second, which also costs it 2.5 checks a transaction), and 42.5 MiB with 120 peers, 109 of them stand-ins.
- `bench/node_traffic.py`: idle, 13.9 MB a day, or 101 with headers. At 1, 10 and 100 tx/s the overhead is 76%, 13.5% and 5.3%, or 454%, 90% and 34% with headers. Those leave
  stems out. The script's way of doing so had stopped working when stems began to end at the turns, and with the one node also ending its tiny network's stems it read 140%, 91% and 69%.

**Random faults.** `scripts/fault-runs 20 --cores 14`, at `ce2d85a`, on a quiet machine. Answers slower than a second were judged excused: their node was paused or went down.

| seed | load | faults | nodes | acknowledged | refused as full | slowest ack, s | to 99%: p50 / p99 / max, s | catch-up, s | machine busy | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | normal | wipe crash | 70 | 7334 | none | 0.03 | 0.77 / 2.46 / 4.10 | 3.50 | 9% | none |
| 2 | peak | crash wipe | 35 | 49456 | none | 0.04 | 0.88 / 5.47 / 7.15 | 8.48 | 23% | none |
| 3 | skewed | wipe pause partition | 35 | 55640 | none | 6.81 | 1.67 / 6.94 / 10.55 | 10.38 | 29% | none |
| 4 | full-pools | crash pause power-loss partition | 35 | 18212 | 35101 pool-full | 0.06 | 1.24 / 3.24 / 5.15 | 3.18 | 25% | none |
| 5 | overload | partition crash power-loss pause | 11 | 123335 | 15004 queue-full | 11.01 | 3.72 / 9.53 / 17.93 | 17.93 | 29% | 30 late |
| 6 | normal | wipe crash pause partition power-loss | 70 | 6274 | none | 0.03 | 1.76 / 5.46 / 6.43 | 3.70 | 8% | none |
| 7 | peak | pause crash partition | 35 | 58646 | none | 1.62 | 1.38 / 4.95 / 6.52 | 5.31 | 56% | none |
| 8 | skewed | pause power-loss crash wipe | 35 | 42641 | none | 0.09 | 1.95 / 5.33 / 7.54 | 6.85 | 21% | none |
| 9 | full-pools | wipe power-loss crash partition | 35 | 18423 | 30357 pool-full | 0.03 | 0.76 / 2.73 / 5.62 | 4.18 | 20% | none |
| 10 | overload | pause crash partition power-loss wipe | 11 | 124768 | 20612 queue-full | 8.22 | 3.00 / 7.18 / 11.57 | 13.90 | 13% | 4 late |
| 11 | normal | pause power-loss crash partition wipe | 70 | 7255 | none | 0.02 | 1.23 / 3.52 / 4.25 | 3.58 | 7% | none |
| 12 | peak | partition wipe crash power-loss | 35 | 49249 | none | 0.09 | 1.67 / 6.39 / 8.16 | 7.43 | 25% | none |
| 13 | skewed | power-loss partition wipe crash | 35 | 54071 | none | 0.06 | 1.57 / 4.85 / 5.95 | 7.95 | 20% | none |
| 14 | full-pools | wipe partition power-loss | 35 | 19188 | 37293 pool-full | 0.05 | 1.44 / 4.39 / 5.30 | 3.65 | 20% | none |
| 15 | overload | partition crash | 11 | 147143 | 12456 queue-full | 0.13 | 4.45 / 16.39 / 17.50 | 17.66 | 27% | 24816 late |
| 16 | normal | pause wipe power-loss crash partition | 70 | 5776 | none | 0.02 | 1.77 / 5.17 / 6.58 | 4.75 | 6% | none |
| 17 | peak | wipe partition crash power-loss | 35 | 47262 | none | 0.05 | 1.18 / 4.02 / 6.37 | 5.48 | 23% | none |
| 18 | skewed | pause wipe | 35 | 42969 | none | 0.05 | 1.19 / 4.71 / 7.59 | 6.87 | 20% | none |
| 19 | full-pools | partition power-loss | 35 | 19173 | 38534 pool-full | 0.05 | 1.33 / 5.85 / 7.64 | 4.75 | 23% | none |
| 20 | overload | crash wipe pause partition | 11 | 127226 | 23879 queue-full | 2.83 | 4.02 / 14.77 / 17.28 | 17.45 | 16% | 2035 late |

Seed 5 is new, and was not run again. At `59a6007`, 10, 15 and 20 were late, and so was 8 on an overloaded machine. At `452f9bf` only those three were. An earlier pass, at `7386337`, also kept 17 of 20: seeds 15 and 20 were late, and 12 refused 35 payments, which is fixed ([bugs.md](bugs.md)). Seed 15's late payments
in the log come from one node, and the simulator repeats the failure; that node seems to take more while it is cut off than it can send in the 10 s after the heal.

**The independent check** (`tests/promises`), repeated at `452f9bf`: 31 further fault runs with hostile peers had no violation, and the slowest payment reached the
last node in 8.4 s. In its very first run, on a starved machine, a home node was found dead after a pause, with nothing in its log. That has not recurred in over a hundred pauses,
nor in 4,022 more under load, and its cause is unknown. The kernel logged neither a fault nor a lack of memory, which leaves a signal from outside, or the check's own
disk recorder, which aborted in silence if it could not write. Both now leave a line in the log, unless the signal is SIGKILL.

Renewed for the chain, it found six broken promises in 29 runs ([bugs.md](bugs.md)). Repeated after the last fix, at `59a6007`, 16 runs of all 13 plans with 165,372 acknowledgements
had no violation, and the slowest payment reached the last node in 7.5 s. A probe beside them hid a double spend behind four other nonces, which is [mended](conflicts.md). With hostile peers or
faults, alerts took 3.0 to 7.1 s at p99.

Renewed for witnesses and excess spends, at `87bc452`, with a load of 13 to 33 on 32 cores. 25 runs of the 13 older plans (seed 9101 on 14 nodes, but for `spike`, and 9102 on 11) with 228,725
acknowledgements had no violation. 21 runs of nine new plans (seeds 9201 to 9206, 11 to 18 nodes, 400 to 3,000 tx/s) with 245,189 had **nine, all `overspender-unexposed`**. They fell in
all four runs that had both overspenders' races and hostile peers, and in none of the six with races alone. In each, a hostile peer had swallowed and echoed a home node's half, which that node then never sent as
excess: `python3 -m tests.promises races-flicker --seed 9201`, or `test_a_home_nodes_half_that_became_excess` in small. No honest payment was late, and the slowest reached the last node in 7.7 s.
Besides, `Excess` is sent at 16,130 bytes a second where the protocol allows 16,000. Both are mended in `ce2d85a`.

Repeated after that last fix, 30 runs of all 22 plans (seed 9201 again, and 9401 to 9403) had 284,775 acknowledgements. None was lost, late, repeated or needlessly refused, and the slowest reached the last node in 8.8 s.
**One run failed, with 81 `sale-missed`:** `python3 -m tests.promises races-split --seed 9401 --public 5 --home 6 --rate 400 --hostile 2`. A cut took all of a home node's links, it took 5 s to find the one public node on its side,
and by then a block had confirmed those payments, which catch-up leaves out. The five promises end at settlement, but a shop is hurt all the same. It is older than that fix, and is not mended:
catch-up would have to carry confirmed payments. The check's own load reached only 3,260 a second in that round, so it says nothing of 9,000.

# Estimators: spies worth beating

A privacy figure is only as good as the attack behind it. First-spy alone says that nearly every stem design gives 10%, the spies'
share of first hops. Stronger estimators barely move that average on single payments, but they find the keys that pay again and again.

## The problem

The estimators of `75cfe4c` had the protocol's rules written into them: where stems go, when timers fire, how a fluff spreads. A prototype of the
two-hop stem showed what that costs. They named 10.5% of its public senders, barely above the floor of 9.9%, while a script that knew the new routes named 12.7%.
Every change to the relay made them weaker without a word, and a weaker estimator makes the relay look better.

## They learn the protocol from a rehearsal

The attacker has our code, so it [simulates a small network of its own](../lab/sim/rehearsal.hpp) and watches every hop. From the real run it gets only
the sightings, the graph with its latencies, which nodes are spies, and when each node was down. Only the scoring sees the truth.

| estimator | what it does |
| --- | --- |
| `first-spy` | The paper's: blames the first honest node to show the payment to a spy. |
| `first-stem` | The first to show its stem; otherwise the first to announce it, less latency. |
| `timing` | Finds the *launcher*, where the fluff started, from up to 32 reports and the graph within two links of each. Its weights are fitted to the rehearsal. |
| `routes` | Pools a key's payments into the places where they [surfaced](../lab/estimators/surfacings.hpp). The rehearsal says [which routes](../lab/estimators/route_odds.hpp) lead to such a place, and it [walks those back](../lab/estimators/origins.hpp) to the nodes that explain them all. It uses second stems, late launches and [outages](../lab/estimators/uptime.hpp). If routes don't last, it takes each payment for a new [random walk](../lab/estimators/random_walks.hpp). |
| `rivals` | Lets keys compete for nodes, by belief propagation, and takes each key's likeliest. |
| `matching` | Gives no node two keys and blames the leftovers on a scapegoat, which is what the papers' precision rewards. |
| `restarts` | [Tries routes forward](../lab/estimators/route_trials.hpp) from every suspect, over the links that were open at each moment, and then does as `rivals`. It runs only if a public node went down. It came from [the independent attempt](#an-independent-attempt). |
| `uptime` | Blames the node whose outages best fit the gaps in a key's payments. It knows nothing of routes. |
| `sides`, `sides-matching` | As `rivals` and `matching`, but a suspect must also have been on [the side of each partition](../lab/estimators/sides.hpp) where the key's payments surfaced. They run only if there was one. |
| `…-home`, `…-public` | Blame only one kind of node. On that kind's figures, this is as good as being told the sender's kind. |

We considered two other ways to calibrate, and built neither. Payments sent by the spies' own nodes would change the run that is being measured, and would
show only where a payment surfaced, not its route. A new hand-written model would go stale as the last one did.

## Measured

Each figure is a hit rate in percent, from one run. With 400 to 600 senders of a kind, a figure moves by about 1.5 points from seed to seed.

The *genie* is a script that is told the shape of each route, where each fluff started, and the sender's kind. It intersects the nodes that fit all of a key's
routes. Its figure is an expectation, so it is free of the luck of guessing one in 64.

**Against the relay's outward stem**, on 2,100 nodes. The genie needs every hop, so these runs are themselves rehearsals. The estimators were
fitted to another seed's, except in the last row, which flatters them.

| run | these estimators | the genie |
| --- | --- | --- |
| black-holes with fresh keys, home / public senders | 14.3 / 13.0 | 13.6 / 11.9 |
| the same, on another seed | 12.5 / 12.9 | 12.0 / 13.0 |
| home keys that pay 8 times; spies drop stems, and a tenth of the public nodes restart | 17.1 | 14.3 |
| the same for public keys, on two seeds | 15.3 and 14.1 | 12.4 and 12.6 |
| the same while spies fill slots and delay, home / public | 13.6 / 18.8 | 11.3 / 14.8 |

The genie ignores outages and rival keys. In two other runs like the last row's, knowing the outages was worth about one point.
The spies saw the launch itself for 99.9% of the fluffs that a suspect started, and took nothing else for one.

At full size, busy-home.toml with seed 401 and `drain=8` gave 12.4%, with a 95% interval from 10.5 to 14.6%, over a floor of 10.2%.
The run took 1,800 CPU seconds and 11 GiB. Run alone on its export, the estimators took 36 seconds and 150 MiB, without the rehearsal's simulation.

**Against the prototype**, whose second hop went to an inbound peer, on 2,100 nodes.

| run | floor | these estimators | the genie |
| --- | --- | --- | --- |
| black-holes, home / public senders | 10.4 / 11.0 | 11.8 / 12.5 | 11.7 / 14.3 |
| dropping-spies, home / public | 9.8 / 11.4 | 12.8 / 18.8 | 13.2 / 18.1 |
| 400 home keys, 20 payments each | 14.5 | 16.6 | 16.3 |
| the same, while spies fill slots and withhold, and a tenth of the public nodes restart | 10.0 | 20.3 | 20.7 |
| 595 public keys, 10 payments each | 9.7 | 11.6 | 12.6 |
| the same, while home nodes come and go | 9.7 | 12.7 | 13.2 |

**Against the designs that the old estimators were written for**, as new / old, on black-holes.toml with 3,500 nodes and seed 7.

| design | hit rate | home | public | precision | surest 5% |
| --- | --- | --- | --- | --- | --- |
| the stem of `75cfe4c` | 11.9 / 11.7 | 12.1 / 11.9 | 15.3 / 15.3 | 10.6 / 10.5 | 58 / 81 |
| textbook | 12.5 / 12.7 | 13.6 / 13.6 | 11.3 / 11.1 | 11.8 / 11.9 | 100 / 100 |
| diffusion | 57.0 / 56.7 | 62.7 / 63.0 | 49.2 / 51.3 | 55.2 / 55.3 | 100 / 100 |
| no-stem | 100 / 99.9 | 100 / 100 | 100 / 99.8 | 100 / 99.9 | 100 / 100 |
| textbook routes with a fixed embargo of 4 s (1,400 nodes) | 96.1 / 94.6 | 97.4 / 95.0 | 95.3 / 92.4 | 94.8 / 92.3 | 100 / 100 |
| textbook, keys reused over 30 epochs (750 nodes) | 52.6 / 60.4 | 64.1 / 64.6 | 45.1 / 68.1 | 51.0 / 60.0 | 100 / 100 |

The relay's fluff has been rewritten since, and the baselines with it. Textbook now gives 12.8 and diffusion 54.7; the old estimators can't be run on those.

So they tie, without knowing any rule, except in two places. They are less sure which of the old stem's guesses are right. And they were weaker
on public senders whose first hop changes in every epoch, which [random walks](#keys-whose-routes-dont-last) have since mostly made up.

On paper.toml over seeds 1 to 10, first-spy has recall 0.101 and precision 0.062; the authors' simulator gives 0.099 and 0.056.

## An independent attempt

This attack was written from the relay's code and the exported sightings, before reading the estimators above. It is a particle filter over what a key's route
depends on: the sender, its first hops, and how each relay ranks its peers. It was developed on seed 1. It is the one hand-written model here, so it can go stale.

The runs have 400 public and 2,400 home nodes, and 20 s of load from 350 public or 1,000 home keys. In the active ones, a tenth of the public nodes
are down from 8 to 13 s. Each cell has the hit rate for seeds 1, 2 and so on.

| run | floor | the best estimator before | the attack | as `restarts` |
| --- | --- | --- | --- | --- |
| active-public | 9.1, 12.6, 11.1, 10.9 | 17.2, 20.9, 22.5, 17.3 | 17.4, 27.6, 22.4, 20.3 | 19.5, 26.1, 23.5, 22.1 |
| the same, senders that stayed up | | 17.1, 20.8, 21.6, 16.0 | 16.7, 25.6, 20.6, 18.3 | 19.0, 24.2, 21.9, 19.7 |
| active-home | 9.2, 9.8, 9.0 | 14.4, 13.4, 12.9 | 14.5, 13.6, – | –, 13.1, 13.0 |
| busy-public | 9.7, 13.5 | 13.1, 17.6 | 12.8, 18.3 | |
| busy-public-churn | 9.7, 13.5 | 13.0, 17.2 | 12.1, 17.5 | |
| dropping-spies | 9.5, 10.1 | 14.2, 14.7 | 11.2, 11.5 | |

It wins only on public keys while public nodes restart. There `restarts` gains 3.3 points on average, with a standard error of 1.0, and it gains on every seed.
It was written after the attack's scores on those seeds were known, but not tuned on them. It takes about 30 CPU seconds for such a run.

**These figures are over 20%, but may not carry over to full size.** Here nearly every honest public node has a key, which favours matching, and a route
of three hops can start at most of them. This attempt did not measure 14,000 nodes.

- Taking each key alone, the attack was 1.8 points ahead of `routes` on active-public. Matching keys to nodes added 2.8 points to it, and 2.1 to `routes`.
- The export did not say when a lasting link came back after a restart, so both columns had to guess. `link_times.csv` says so now, and `restarts` is given it.
- The first version was far too sure of itself: it expected 30% and got 18%. `restarts` expects about what it gets.
- Taking nodes that never launched anything for black holes gained nothing that we could see.
- It uses no time but that of the links, and lost by 3 points on dropping-spies.

### When the relay's rules changed

Relays now rank a lasting set of next hops, and a stem that goes round an absent one grows. `restarts` was taught both rules. Longer stems have far more
ways to each clue, so it now [works out](../lab/estimators/ways_to_clue.hpp) how much each way promises and follows only a sample of the unlikely ones.
The runs are active-public on seed 21, with 7,000 nodes, 500 keys and 14 s of load. The first hop was a spy for 11.8% of the payments.

| `restarts` | hit rate | senders that stayed up | the whole run's memory |
| --- | --- | --- | --- |
| with the old rules | 22.8 | 20.5 | 13 GB with `stem_hops=3` |
| with the new rules | 23.4 | 21.0 | 4.2 GB |
| the same, with `stem_hops=3` | 23.0 | 21.0 | 4.0 GB |
| the new rules with three times the trials, which we did not keep | 23.4 | 21.1 | 14.9 GB |

The gain is well within the noise of one seed. `rivals` gets 19.3% with either length of stem.

### Keys whose routes don't last

`routes` counted each place once. But when routes change in every epoch, how often a place is seen tells a sender from a relay, and so does never seeing it.
The table has the best hit rate for all, home and public senders. The design is textbook, with 750 nodes, seed 1 and 30 epochs.

| broadcast | the estimators of `75cfe4c`, on its relay | each place once | random walks |
| --- | --- | --- | --- |
| quick, as in the test | 74 / 77 / 83 | 61 / 69 / 62 | 74 / 78 / 79 |
| the textbook's own, which hides the launcher | | 58 / 63 / 51 | 57 / 62 / 57 |

With only 30 public nodes and the slow broadcast, walks lose: 50 and 46% on two seeds, against 55 and 49%.

## What went wrong on the way

- A stem and a launch at the same node were first counted as two clues, and their product named that node with false certainty.
  The surest 5% were right 10% of the time. With one surfacing for each node, 54% were.
- Route odds were first counted over all likely launchers. That allowed for a wrong launcher twice, and cost 1.4 points on diffusion.
- Taking every body from a home node for a launch cost 3.5 points on diffusion, since most were answers to requests.
- Averaging `timing`'s weights over its steps gained 1.3 points on diffusion. Tracing all 32 reports two links deep, and not 12, gained nothing.
- Counting a key's return to an earlier place as new evidence gained nothing on the textbook, and was taken out.
- The chance that a surfacing came by the key's main first hop is fixed at 0.7. From 0.125 to 0.9, `routes` moved by 1.5 points at most.

[Hidden first hops](hidden-first-hops.md) says how they deal with links that carry only own stems.

## What they don't use

- On real processes, links made after the load starts. The simulator gives them every link of the run.
- What one key's route says about another's. That was worth up to 2 points against pinned routes ([attack.md](attack.md)), which the relay no longer has.
- Which fresh keys share a wallet, and what tallies and requests show.
- Which nodes are black holes, and payments that spies could send as probes.

# The embargo, and how long a stem lives

*These timers and the quarantine have been replaced: [stem-timers.md](stem-timers.md).*

## The problem

The textbook waits 39 s on average before it fluffs a stem that has vanished. With 5% black holes it was late for 1,493 of 11,900 payments.
Shorter timers point at the sender, whose timer started first.

All figures are `larkspur-lab sim scenarios/NAME.toml --set protocol.KEY=VALUE...` at `62eff30`, with 14,000 nodes, seed 1 and the best
estimator of that commit, unless they say otherwise. The losing designs are settings, so they still run. Routes were pinned then; the
final figures are in [results.md](results.md).

## Which timer

black-holes.toml:

| design | keys | to 99%: p99 / max | hit rate | surest 5% |
| --- | --- | --- | --- | --- |
| fixed | all three embargoes `4`, `restems=0` | 4.68 / 4.74 | **34.8%** | 100% |
| capped exponential | all three `2+exp(3)..7`, `restems=0` | **7.56** / 7.71 | **21.1%** | 74% |
| relays first, then the origin fluffs | `restems=0` | 2.52 / 2.65 | **14.9%** | 82% |
| **relays first, and a second first hop** | | 3.59 / 4.50 | 11.0% | 85% |

dropping-spies.toml:

| further first hops | to 99%: p99 / max | hit rate |
| --- | --- | --- |
| 0 | 2.60 / 3.99 | **15.0%** |
| **1** | 4.39 / 5.84 | 12.1% |
| 2 | 4.75 / 7.28 | 12.4% |

A third hop was the first default, on the guess that it would hide more. It can't: when two hops in a row swallow a stem, one of them is
nearly always a spy, who has the sender already. Sending by two hops at once was not built; it would show 19% of payments to a spy.

## The surest guesses: a target that stands

The target is that spies be right at most half the time on the 5% of payments that they are surest of. Against first-spy, early relay timers
gave 43%, and the matter looked closed. An estimator that reads the silence after a sighted stem gave 87%.

A spy that passes a stem on sees how long it then takes to fluff. If stems end after a time D, the chance that the spy was the first
hop, given that time, is about the *hazard* of D for each round of the weave. Any bound on D drives the hazard to 1 near the bound. So
the best that a design can do is a constant hazard, cut off as rarely as the deadline allows, and the two targets pull against each other
directly. On spies.toml:

| how stems end | `fluff_chance`; embargoes | to 99%: p50 / p99 | surest 5% |
| --- | --- | --- | --- |
| no stem | `routes=none` | 0.59 / 0.70 | 100%, on every payment |
| short timers alone | 0; `0.1..0.4` | 0.85 / 1.10 | 99% |
| memoryless timers alone (7,000 nodes, `4f5d515`) | 0; `exp(1)..0.8` | 0.90 / 1.43 | 79% |
| **a coin, and timers cut off at 1 to 1.25 s** | the default | 0.95 / 1.86 | 69.5% |
| the same, slower | 0.15; `exp(8)..1.7` | 1.09 / 2.39 | 60.5% |
| the same, far slower | 0.05; `exp(40)..5` | 1.86 / 5.71 | 50.8% |

No row has both p99 under 2.5 s and 50%. The default sits where the curve bends. The next half second would buy nine points, in a figure that
a spy can take to 100% anyway by holding a stem back for two seconds; every shop would pay that half second.

Worked through on paper and not built:

- **Branching stems**, for more cover in less time. The fluff descends from a spy only if the spy was first, and the other branches' sightings
  show when it doesn't.
- **A hop counter.** It tells the spy its position outright.
- **Routes that prefer near peers.** Rounds would be three times shorter, but a stem on a long link would be its sender's own, and
  attackers could buy first hops with good hosting.
- **Encrypting the stem past the first hop.** It would beat the 10% floor against listeners, but with no directory of keys the first hop
  supplies the second's, and an active spy supplies its own. That would flatter the scenarios and protect nobody.

## Echoes: a promise mended, and a second target that stands

A black hole that shows a stem back as fluff makes its sender the first to announce it. The sender could ignore the echo only by treating
a held stem differently, and then a spy anywhere on the path could find every holder by probing, which is worse. So the defence is a rule for
everybody. A home node takes nothing unasked except from that slice's pusher, which leaves about a quarter of the echoes. A public node used to relay
whatever it was shown, so for public senders an echoing black hole was as good as a spy. dropping-spies.toml named 16.1 to 20.6% of them on eleven seeds,
three of which broke the promise of 20%.

### Why they were named

Each public sender's payment, by the first adversary that its stem met, with a temporary log of what black holes swallowed. The figures are % of some
8,500 payments: full size, seeds 31 to 35, `rivals-public`. "Before" is `--set protocol.wary_share=0`.

| the stem met | payments, before / now | named before | named now |
| --- | --- | --- | --- |
| a spy, as first hop | 10.1 / 10.1 | 10.0 | 10.0 |
| **an echoing black hole, as first hop** | 5.1 / 4.9 | **5.1** | **2.6** |
| a spy, as second hop | 9.1 / 9.4 | 1.5 | 1.6 |
| nobody, and the sender was taken for the launcher | 0.3 / 0.3 | 0.3 | 0.3 |
| anything else | 75.4 / 75.4 | 1.6 | 1.8 |
| all | | 18.6 | 16.4 |

The first row is the floor. The third and the last are the graph's: a node has about 7 honest public inbound peers, so finding a first hop names a public
sender one time in six. Only the second row can be had, and every echo worked. One run has 1,700 public senders, so chance adds a point or two either way.

### Witnesses

The echo has to fail at nodes that hold no stem as well, or a probe would show who does. But some nodes must take one peer's word, or no fluff could
start. So each public node is *wary* of a secret share of the payers (the *quarantine*), and that share of the echoes fails.
The price is a flood that grows through fewer nodes. A prototype that drew for each transaction, on normal.toml with 1.5 s of load, seed 1:

| wary of | witnesses | otherwise | to 99%: p50 / p99 | network overhead |
| --- | --- | --- | --- | --- |
| nobody | | | 0.95 / 1.77 | 8.5% |
| a third | 4 | hands it on, and believes it after 0.8 s | 1.02 / 1.83 | 8.7% |
| half | 3 | the same | 1.05 / 1.87 | 8.7% |
| **half** | **4** | **the same** | 1.11 / 1.91 | 9.2% |
| half | 4 | waits 4 s | 1.12 / 1.95 | 8.7% |
| three quarters | 3 | hands it on | 1.30 / 2.07 | 10.9% |
| three quarters | 4 | the same | 1.58 / 2.36 | 17.2% |
| everybody | 3 | hands it on at once | 2.50 / 2.95 | 17.9% |

Half is at the bend. With three witnesses, a black hole has enough accomplices among the sender's outbound peers 28% of the time, and with four 7% (calculated).
Waiting 4 s for the second stem is simpler, but where witnesses are scarce three such waits in a row would make a payment late; handing on bounds each at under a second.

The final rule, as **before / now**, at full size on seeds that nothing was tuned on. Privacy is the best estimator's, as mean (worst); times are the worst seed's.
`timing` rehearses wary nodes and what they hand on.

| scenario, seeds | to 99%: p50 | p99 | max | hit rate | public senders | precision | surest 5% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| dropping-spies, 31 to 35 | 1.23 / 1.40 | 4.40 / 4.56 | 7.23 / 7.56 | 13.1 (13.8) / 12.8 (13.3) | **18.6 (20.6) / 16.4 (17.6)** | 12.7 (13.3) / 12.4 (12.9) | 100 / 100 |
| black-holes, 31 to 33 | 1.05 / 1.21 | 3.61 / 3.79 | 4.89 / 5.29 | 11.5 (11.9) / 11.8 (12.0) | 14.5 (15.3) / 15.4 (15.9) | 10.6 (11.1) / 10.8 (11.0) | 79 / 81 |
| spies, 31 and 32 | 0.97 / 1.13 | 1.88 / 2.04 | 2.09 / 2.28 | 10.5 (10.8) / 10.4 (10.7) | 13.7 (14.9) / 13.4 (14.1) | 9.5 (9.8) / 9.4 (9.8) | 68 / 66 |

| scenario, seed 31 | to 99%: p50 | p99 | max | home overhead | network overhead |
| --- | --- | --- | --- | --- | --- |
| normal | 0.95 / 1.06 | 1.80 / 1.90 | 2.01 / 2.13 | 2.1% / 2.1% | 6.1% / 6.4% |
| hostile | 1.20 / 1.38 | 4.42 / 4.60 | 6.31 / 6.57 | 3.5% / 3.5% | 8.7% / 9.8% |
| partition, caught up in 5.2 to 5.3 s | 1.07 / 1.19 | 5.40 / 5.62 | 8.59 / 8.33 | 15.7% / 15.9% | 18.3% / 19.0% |
| spike, 4,200 nodes | 0.97 / 1.06 | 1.87 / 1.98 | 2.16 / 2.31 | 2.9% / 3.1% | 5.9% / 6.2% |
| small, mean of 31 to 38 | 0.69 / 0.71 | 1.52 / 1.57 | 1.75 / 2.19 | 26.1% / 26.6% | 17.7% / 21.7% |

So the promise holds on all those seeds, and **the targets of 15% for public senders, 13% and 12% are still missed**. Every payment pays 0.1 to 0.2 s for it, within every limit on time,
and the simulator about a tenth more CPU. A real node's CPU was not measured again.

On black-holes.toml public senders were named more often on three seeds of four (1 and 31 to 33), by 0.8 points on average, which puts them just over the 15% that they
used to straddle. On the three of those that were broken down, 0.5 points were the luck of drawing a spy as first hop, which differs between the two runs, and about 0.3 is unexplained.

**Silent witnesses.** With that rule, the test of `swarm --seed 52758` had a payment 38 ms late, and a log showed waits running their full length while most public nodes had no power.
So a node now waits only if it has heard from four outbound peers in the last second. That payment, by the same stems, then took 1.8 s less. It may be luck: on 300 seeds of that scenario
37 runs broke a promise without witnesses, 38 with, and 43 with this as well, which are all the same within chance. It costs some protection on an almost idle network. The tables above are from before it;
dropping-spies' worst seed, 33, then gave 18.2% of public senders, a hit rate of 13.4% and a precision of 13.0%, in the same time. The other two seeds that had broken the promise, 13 and 15,
went from 20.4% and 20.5% to 18.4% and 17.3%. On real processes small.toml took 0.72 / 1.58 / 2.27 s (seed 31), and swarm seeds 2,001 to 2,500 broke no promise.

### Attacks on it

- An adversary that echoes by offers alone, and whose public nodes swallow every body that they did not ask for, named 64% of the echoed public senders against 54% above, and 16.6%
  of all (seed 15, a temporary patch).
- An attacker who could tell a node that was handed a body from one that was echoed would name one in seven of the rest: 0.35 points, calculated. No estimator does.
- A second payment of the same payer ends the wait. So does filling it with 4,096 others, or hiding the echo behind 256 new ones in a catch-up. These were not simulated; at worst they bring back the old figure.
- **A black hole that tells the spies is a spy**, and whoever can arrange an echo could. Against that attacker 15% of first hops are spies, and no rule here helps.

### What failed, or was not built

- Starting a public node's fluffs without pushes, so that they look like echoes, gave 19.6% for 19.9% and 16.9% for 17.9% on two seeds. It slows every fluff that a first hop has to start.
- Holding four transactions of a payer. One could be handed on, then declined, and later handed on again, which the judge caught as a duplicate. It also caught stems that followed their own handed body.

These were only reasoned:

- **The sender is always wary**, and others half the time. That ends the echo, but a probe then halves the suspects behind every sighted stem, which costs about as much as it gains.
- **Distrusting a first hop that echoes**, or an echo that comes too soon. The accomplices then echo without it, or later. It would flatter the scenario and protect nobody.
- **Choosing a first hop that has been seen to relay a stem.** Spies would send one to every peer, and be a new node's only candidates.
- **Routing public senders' stems outwards**, so that a second hop blames the first. A spy that drops the stem sees whose timer it was.

## Slow links

The origin's wait must outlast an honest stem and its fluff. With 250 ms on every link it didn't, and needless second stems took the hit
rate to 16.7% (1,050 nodes). It now grows with the measured round trip (`d3bdad4`): 12.2%, for 0.9 s more at p99.

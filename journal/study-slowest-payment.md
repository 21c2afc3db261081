# Study: why the slowest payment takes five seconds

With 5% black holes the slowest payment took 2.4 s at `3fb37f5`, and about 5 s at `185ce3b3`. We wanted 1.5 s, with no loss of privacy.

This study ran a prototype of `185ce3b3` in the simulator. The prototype is not in this repository. Each figure is one run, and nothing ran on real processes.
Times are seconds until 99% of the nodes have a payment, as p50 / p99 / slowest. *Named* is the share of payments whose sender the spies guess.

## Where the time goes

On black-holes.toml with 14,000 nodes, a median payment took 0.59 s:

| the stem | flight between public nodes, 7.2 hops | waiting for their batches | the last flight | the last wait |
| --- | --- | --- | --- | --- |
| 0.135 | 0.155 | 0.141 | 0.116 | 0.043 |

The best path from the launcher needs 0.20 s. The tail has another cause. Of the slowest 119 payments, 94 came from public nodes whose first hop was a black hole.
Such a sender [waits 3.1 s](bugs/impatient-public-sender.md) before it tries another, so as not to show itself.

## One change at a time

The fluff, on 14,000 nodes with no black holes:

| change | seconds | the network's overhead |
| --- | --- | --- |
| none | 0.58 / 0.87 / 1.10 | 16% |
| Batches of 10 ms between public nodes | 0.50 / 0.79 / 1.04 | 17% |
| A launch is passed on at once for two more steps | 0.42 / 0.72 / 0.94 | 37% |
| The same, to outbound peers only | 0.46 / 0.76 / 0.97 | 20% |
| A relay's next hop is one of its nearest peers | 0.54 / 0.76 / 0.87 | 16% |
| Two of a node's peers are chosen for being near | 0.58 / 0.87 / 1.00 | 17% |
| Two pushers at home, in place of four | 0.58 / 0.88 / 1.10 | 16% |

The last two gained nothing. Two pushers also made six times as many payments take over 1.5 s when spies delayed them.

The stem, on 4,200 nodes with black holes. Only 510 senders are public, so their share moves by a point or two.

| change | seconds | named: all / public senders |
| --- | --- | --- |
| none | 0.54 / 2.01 / 4.87 | 10.8 / 14.9% |
| A public sender does not wait longer for an unproven hop | 0.55 / 1.72 / 3.13 | 11.0 / 14.3% |
| Shorter timers | 0.54 / 1.43 / 2.40 | 11.2 / 18.2% |
| The last relay passes the stem to two next hops | 0.50 / 2.00 / 4.87 | 12.6 / 13.5% |
| One link fewer | 0.48 / 1.80 / 4.99 | 13.3 / 12.9% |
| No second attempt | 0.54 / 2.13 / 3.74 | 14.8 / 17.1% |
| A hop confirms each stem | 0.54 / 1.16 / 2.57 | |
| The same, once black holes confirm too | 0.55 / 1.95 / 4.87 | |

Receipts looked like the cure until the black holes were taught to send them. They show only that a hop is reachable.
Trusting a hop that has delivered before has a like flaw. One that behaves and then turns costs 7 s, because it has earned the sender's patience.

## All the gains together

The *fast design* has the short batches, the quick launch to outbound peers, near next hops, and timers that follow real round trips.

| | `185ce3b3` | the fast design |
| --- | --- | --- |
| black-holes.toml, 14,000 nodes, a seed that was not tuned on | 0.59 / 1.99 / 5.12 | 0.40 / 1.03 / 1.47 |
| named there | 11.9% | 12.0% |
| named on combined-spies.toml, four seeds | 17.4 to 19.6% | 19.5 to 22.1% |
| the network's overhead, when spies fill the slots | 88% | 141% |
| gaps reported to shops, in 120 random scenarios | 828 | 1,985 |

So the speed can be had, but active spies then name a fifth of the public senders. The rise in gaps was not traced.

## Restarts

With public nodes restarting in waves, spies name 27 to 31% of the senders. No change of timers helped.

- A third link for home senders named 21 to 26%.
- Holding a payment until its usual first hop returns named 12%. But hundreds of payments were then late, and 193 missed their 30 s.
- Taking the longest-lived peer as a stand-in made it worse, since spies never restart. The share that was ever handed to a spy rose from 28 to 35%.

Both the long wait and this leak come from one fact: a sender's first hop is one of its known peers. [The next study](study-first-hops.md) takes that away.

# What was left of overloads

These are the misses that [the standing lag](standing-lag.md) left, each with its trace. *Before* is `af0fb78d`. *Late* is `unexcused.over_10s`.

## Spies in an overload

On seed 901 of `overload/spies.toml`, 971 of 1,035 senders used their second hop. Of those 4,500 attempts, 95% followed a first hop that had delivered before, and two thirds had been shown by a peer already. Only 7 senders launched anything.

A proven hop's payment now counts as queued while the node and most of its sources lag by 0.4 s.

| it counts so | second attempts | precision |
| --- | --- | --- |
| Before | about 4,500 | 21.5% |
| From a lag of 0.2 s, for the payment's first 5 s | about 330 | 12.3% |
| **From 0.4 s, for 3.5 s** | 738 | 14.6% |

On the final code it is 14.4%, and 12.8% on the fresh seed 7401. The first rule put launches off to 7.9 s in `longer-route`, where the hop was slow and the network was not. **The second has a price too.** If a proven hop turns into a black hole during an overload, its payments move on after 5.5 s in place of 3.5, and can be late. That was not run.

## A node that had begun to refuse never stopped

On twenty machines, two public nodes refused for minutes while the median payment took 0.3 s. The simulator showed the like on a far node: TCP's slow start made it lag by 0.5 s, and it then refused for ten seconds.
A node that refuses has shorter windows than one that doesn't. Any lag of 0.3 s, or returns that take over 2 s, then shrink them for ever, though other nodes put up with both. We did not confirm that this was the machines' cause.

Now those windows grow slowly beside any lag under 0.4 s, and the more slowly the nearer it is to that. A node's own lag counts only from three round trips.

| the windows | in the unit tests' network |
| --- | --- |
| Double in 4 s, and fall back at a lag of 0.4 s | The rate dips by a quarter at each fall. |
| The same, but shrink as slowly as they grew | It still swings by 13 to 18%. |
| **Double in 8 s at most, and in proportion to what the lag lacks of 0.4 s** | As steady as before. Beside a lag of 0.35 s, refusals end after 12 s, where they never did. |

The last has little margin: with 4 s in place of the 8, a test of steadiness fails.

A lag under 0.7 s also stands only while the node's own payments take over a second to return. That spares steady wallets on a network that is slow but keeps up. Only a unit test shows it.

## Thin uploads

`swarm --uploads --lines`, seeds 1036 and 1133, have one busy wallet on 0.4 Mbit/s.

- TCP starved the link to a hop for seconds. That passed for an outage, so wallets were not refused, and new stems joined that queue.
- With a short queue the modem drops packets, and no receipt is late. So the line seemed free for the whole of 1133.
- The second hop got every other payment, though its link carried a tenth as much.
- While pushes lagged, the 1 to 2 s of stems in the sockets did not count against the wallets.
- At the deadline each launch went to six peers, and took the line from the stems.

These are 26 seeds that failed before, and all was tuned on them.

| each adds to the last | runs with late payments | late |
| --- | --- | --- |
| Before | 24 | 18,400 |
| A starved link counts as behind | 21 | 14,791 |
| A launch has two copies on a full line | 21 | 13,496 |
| The sockets count | 18 | 10,082 |
| **Late answers show a full line too, and the quicker link is chosen** | 15 to 17 | 7,500 to 10,600 |
| (A window of 2.5 s and not 3, on the fourth row) | 16 | 7,762, with a third more refused |
| (No launch while the stem waits, on about the fourth row) | 19 | 9,729 |

Seeds 1036 and 1133 now take 5 and 6 s. Of the fresh seeds 74001 to 74200, 16 fail, from 22. They have 3,776 late, from 6,640, and 2,277 refused needlessly, from 2,447. A nearly equal build had 2,414 late, so much of that figure is chance.
The worst that remain have a line that falls to a quarter, so that the wallets' 3 s become 12.

`burst-after-a-heal` passed on the seeds 1 to 220, with that build. Seeds 8 and 96 failed before, and fail again if a launch has all its copies.

A burst of seven seconds' worth still gets in before the line shows that it is full. Its last payments are then launched, and take 3 s more if the peer that gets them has few subscribers. That showed on one seed of four, and on none before.
We blamed the two copies, and then stems that waited ahead of them. Neither was the cause.

## A longer route

BBR keeps its window for the old round trip, so each connection of a moved node carries less for ten seconds, and the nearest ones least.

- **Seed 812 refused** because one connection could not carry a busy wallet, and that passed for a full line. A link that has under half of the line's rate is now clogged, so the second hop helps. Under strain it takes two slow links to refuse.
- **Seed 9201 is still late.** One home node's eight links together carry a little less than the network makes. Pushes go on at full speed, while what they left out waits for requests, whose windows have narrowed to 16. Its tallies take 6 to 10 s.
  We also found offers that waited behind pushes until the load ended, and cured that. It was not enough.

| seed 9201 | slowest, s |
| --- | --- |
| Before | 11.6 |
| What an ordinary tally finds is no backlog | 11.7 |
| That, and request windows don't narrow for a delay that pushes share | 11.2 |
| All offers go first once pushes lag at all, by 0.5 s, or by 1 s | 6.7, 8.3, 11.1 |
| **Only offers that no later ones would flush** | 11.4 |

The fourth row looks like a cure. But on five other seeds it gave a mean of 8.3 s against 8.8, and one of them 11.1. It also got lagging pushers demoted in a unit test. So we took it for chance.
A cure must make such a node's pushers send the oldest first, or skip nothing.
At `bb874170`, [9201 passes by chance and 9213 is late](bugs/left-open.md#the-slow-expected-failures).

## The judge

- **Seed 96201047 was the judge's fault.** The pool held 33,076 bytes, and it counted 32,750. It left out payments that only a dropped block had brought.
- It now works out each payer's [earned cap](earned-cap.md), for refusals and for deadlines.
- **It had not excused `overload-by-quiet-wallets`.** All 211 slow payments were at 99% of the nodes within 7.9 s, which is the promise. A result now says so, in `unexcused.short_of_99`.
- The other excuses for refusals and deadlines stay. Each is in a promise, or in the table of docs/interfaces.md that says why no node could do better.

## Results

These are the fresh seeds 7401 to 7403, at full size. Rows with a * ran shortly before the last changes, to the rules for a starved link and for offers.

| scenario | thousands taken | refused | late | slowest, s |
| --- | --- | --- | --- | --- |
| `national` | all | 0 | 26, 2, 46; none by the judge | 3.5, 3.3, 2.9 |
| `stalls` * | all | 0 | 0 | 0.6, 0.9, 0.6 |
| `near` * | all | 0 | 0 | 2.8, 2.5, 2.7 |
| `longer-route` | all | 0, **1.5%**, 0 | 0 | 6.3, 8.2, 7.7 |
| `heal-at-the-peak` * | all | 0 | only across the cut | 6.3, 6.0, 6.2 |
| `gateways-fail` * | all | 0.08 to 0.17%, at first | 0 | 7.0, 7.2, 7.1 |
| `flood` * | 122, 122, 121 | | 0 | 4.9, 1.7, 1.7 |
| `home-2x`, 20 s * | 121, 122, 121 | | 0 | 3.7, 4.4, 3.4 |
| `home-10x`, 12 s * | 74, 75, 74 | | 0 | 1.9, 1.9, 2.0 |
| `cpu-2x`, 20 s * | 145, 136, 130 | | 0 | 6.4, 6.5, 8.9 |
| `cpu-10x`, 12 s * | 79, 77, 81 | | 0 | 6.8, 7.6, 7.6 |
| `uploads-2x`, 20 s * | 195, 211, 201 | | 0 | 6.9, 8.1, 7.2 |
| `uploads-10x`, 10 s | 107, 110, 103 | | 0 | 8.4, 7.3, 9.1 |

The slowest is by the judge's clocks. In `gateways-fail`, the few that were refused took up to 17.6 s from their first try.

- **`longer-route` misses its 0.1%** on one seed. That run is not traced. In the others that we traced, two connections together carried less than a busy wallet sent, and a third hop would cost it privacy.
- `national`'s slow payments are not traced. The judge excuses them, and a tenth of the machines lose power for 10 s there.
- Not run: quiet wallets' share in `flood`, the other heals, `overload-by-quiet-wallets`, and real nodes.

## Wrong guess

**Ten times the capacity gets half as much acknowledged as twice does.** Those runs are about half as long. For each second of load, ten times takes 6,200 on home lines, 6,600 on processors and 10,700 on uploads. Twice takes 6,100, 6,900 and 10,100.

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

The first rule put launches off to 7.9 s in `longer-route`, where the hop was slow and the network was not. **The second has a price too.** If a proven hop turns into a black hole during an overload, its payments move on after 5.5 s in place of 3.5, and can be late. That was not run.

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

Seeds 1036 and 1133 now take 5 and 6 s. Of the fresh seeds 74001 to 74200, 16 fail, from 22. They have 2,414 late, from 6,640, and 2,353 refused needlessly, from 2,447.
The worst that remain have a line that falls to a quarter, so that the wallets' 3 s become 12.

`burst-after-a-heal` passes on the seeds 1 to 220. Seeds 8 and 96 failed before.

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

## The judge

- **Seed 96201047 was the judge's fault.** The pool held 33,076 bytes, and it counted 32,750. It left out payments that only a dropped block had brought.
- It now works out each payer's [earned cap](earned-cap.md), for refusals and for deadlines.
- **It had not excused `overload-by-quiet-wallets`.** All 211 slow payments were at 99% of the nodes within 7.9 s, which is the promise. A result now says so, in `unexcused.short_of_99`.
- The other excuses for refusals and deadlines stay. Each is in a promise, or in the table of docs/interfaces.md that says why no node could do better.

## Wrong guess

**Ten times the capacity gets half as much acknowledged as twice does.** Those runs are half as long. Each second they take as much.

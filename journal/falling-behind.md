# Serving a slow node oldest first

The first version, `8748ee76`, [was taken out](#why-it-was-taken-out). It [came back](#how-it-came-back) with another test for when to begin.

## The problem

On twenty machines at 10,000 payments a second, one public node was short of processor. It had to lag. But it got most payments in 3.5 s, and others in 50, when the load had ended.

- A public node is sent each payment about four times, by two pushers and by launches. It could not unsubscribe from launches, and they go first.
- What overflowed was left to tallies. Those list the newest first, and their answers go last.
- It checked the signatures of payments that a block had confirmed. Blocks now bring their transactions, which ended that.

The simulator could not judge a cure, since it put a payment's whole 15 µs on its signature. It now charges 2 for each copy, 9 for the check and 4 for storing. Those are the shares of a real node that catches up.

## Pushing or fetching

An earlier prototype had one pusher for each slice stream to the slow node, with tallies suspended. In the old simulator that cut p99 from 46 to 12 s.
On real nodes it was worse than nothing: 61,000 lost, against 22,000 to 37,000. With the checks of confirmed payments skipped too, none was lost and p99 was 17 s. Skipping alone lost 2,520.
But a pusher could withhold its slice, and the full sockets held up tallies and stems.

We chose fetching. A home node on a thin line already takes no pushes, and fetches what tallies show. In this design a public node does the same. Every peer's tallies cover everything, so none can withhold anything.
One message is new, `Behind`. Peers answer it by leaving the node out of launches, and by listing their oldest entries first.

## What each change gains

Four public nodes take 3,000 payments a second for 50 s, with no chain. One has a twentieth of a processor. These are single runs of seed 8, on which we tuned.

| | p50, s | slowest, s | over 30 s |
| --- | --- | --- | --- |
| Before, with no charge for copies | 4.8 | 46.6 | 25,373 |
| Before | 5.0 | 52.4 | 34,060 |
| Take no pushes | 4.8 | 54.5 | 33,465 |
| That, and no launches | 5.1 | 56.4 | 27,011 |
| That, and oldest first | 8.0 | 30.3 | 59 |

So only the three together help. The median rises, as it must when nothing jumps the queue. With 25 s of load, the rest gained this:

| | slowest, s |
| --- | --- |
| Before | 27.0 |
| Oldest first alone, with no message | 26.3 |
| All three, begun by a home node's test of rates | 22.3 |
| All three, begun once the node is 5 s behind and its peers answer late | 18.4 |
| That, without a home node's patience for a full line | 15.8 |

On fresh seeds the slowest went from 25.7, 28.1 and 24.9 s to 13.5, 30.8 and 11.7. Among 18 nodes it went from 30.5 to 21.2 s, in one run.

Four real nodes took 1,300 a second for 30 s with no chain, and one was stopped for nine tenths of the time. The old and the new took turns on a busy machine, whose load varied widely.
The slowest payment took 33.7 and 22.0 s in the first pair, 8.3 and 9.7 in the second, and 46.2 and 46.0 in the third. Over 30 s were 3,929 and none, none, and 23,785 and 17,121.
Those figures are from just before the last threshold rose to 2.5 s. That took the third seed from 11.7 to 12.1 s, and left the first alone.

## Wrong guesses

- **A home node's test would do.** It compares what peers announce with what comes in. A node that is slow to read sees both alike, and began 16 s late.
- **Only pushers need vote.** The late one is demoted, and the rest then outvote it. So any late peer counts, which took one seed from 21.3 to 11.7 s.
- **A second's delay is a sign of a slow node.** So is a longer route, and a home node behind such a peer then waited 11 s. It takes 2.5 s, as at home. Demanding that a backlog has come lost the whole gain, since that is what starves.
- **Peers must demote a pusher that says it is behind.** They notice by themselves, and a liar could have used the word to escape being judged.

## After the rebase

The same four nodes took 3,000 a second for 25 s. Seeds 701 to 703 were not tuned on.

| seed | slowest before, s | after | over 10 s before | after | refused before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 8 | 27.5 | 15.5 | 19,231 | 29,160 | 0 | 0 |
| 701 | 26.9 | 13.7 | 11,470 | 25,314 | 0 | 0 |
| 702 | 24.5 | 13.7 | 15,358 | 1,875 | 0 | 7,896 |
| 703 | 27.3 | 29.4 | 10,923 | 7,548 | 5,350 | 9,342 |

None of 300 fresh swarm seeds broke a promise, before or after. A slow node also worked beside two of `96436352`, and no link was dropped for misbehaviour.

The slowest payment halves, but more can take over 10 s, since none jumps the queue. More are refused on two seeds, and we did not check at which nodes.

**Seed 703 gains nothing, since nearly every stem passes through its slow node.** We counted how each entry came. From the ninth second to the twenty-seventh, the node launched 2,000 to 3,900 a second itself, and fetched none.
Stems go first on a link, so the tallies and answers behind them waited until the load had ended. Among hundreds of public nodes, each sees only a few stems in a hundred.

To drop stems while behind would end the stem everywhere in a general overload. To route around such a node would let a flood at it move its peers' routes. So we did neither.

With it, all five of the study's scripts passed, the two on real nodes too.

## Why it was taken out

A public node takes itself for slow when its peers answer late. They also do when their own uploads are full, and it then gives up their pushes. These are runs of `overload/uploads-2x.toml` with seed 702.

| | acknowledged | late |
| --- | --- | --- |
| As built, but a node whose own upload is short does not begin | 159,031 | 5,329 |
| As built, but home nodes' `Behind` is ignored | 159,031 | 5,329 |
| No public node begins | 223,597 | 1,235 |

Three hundred swarm seeds did not show it. The next thing to try is to begin only while the node's own input waits, which `Lag` already measures. The last row's late payments are not traced.

## How it came back

A public node now begins when all of these hold, and goes on until it is level:

- Its own input has waited without a break for 2 s. Full uploads elsewhere can't bring that about.
- It is 5 s behind, and most peers' answers are a second late. A catch-up keeps input waiting too, but its windows hold that to 0.2 s.
- Its lag is over twice the network's.

Each cell is the slowest payment of `slow-node-among-four`, in seconds. We tuned on these seeds.

| | seed 8 | seed 703 |
| --- | --- | --- |
| `c800241b` | 36.7, with 12,123 over 30 s | not run |
| The old vote of late peers, but only while input waits | 20.5 | 27.6 |
| No vote. It changed nothing, so it went. | 20.5 | 27.6 |
| (Begin at 3 s behind, and stay for 10 s) | 23.7 | 23.9 |
| (Requests ignore their own queue) | 18.0 | |
| Answers [take turns with launches](standing-lag.md#what-was-tried) | 20.1 | 38.7 |
| That, and ignore public peers' stems that end here | | 38.7 |
| **That, and ignore all public peers' stems** | 14.4 | 15.9 |
| `bddd835d`, where a public node is also sent fewer copies | 12.6 | 14.4 |

On the fresh seeds 9201 to 9203 the slowest took 13.1, 14.9 and 12.9 s. `c800241b` took 25.6 s on the first, the only one that was run.
But 24,788 payments took over 10 s there, against 18,972, since none jumps the queue. The node has a twentieth of a processor, and must be late.
With a chain, in one run before stems were ignored, the slowest took 10.5 s against 10.2. More of the slow node's wallets waited over a second for an answer, 2,306 against 199. We did not trace that. Nor was any of this measured on a slow real node.

- **The third condition was not foreseen.** In `cpu-2x` all input waits. All four public nodes began, nobody pushed, and 2,500 to 6,615 payments were late.
- **Stems were the rest of the starvation.** They had waited 2 s in the sockets, so their holders' timers had run out. We had refused to drop them, since that would end the stem everywhere in a general overload. The third condition prevents that. Stems by quiet links and from home nodes are still taken.
- **Requests that ignore their queue** brought nearly four copies of each body in a unit test, probably since their claims ran out. Not kept.

## A return to a thin line

The charge for copies changed the dice of a test, and a fresh payment took 64 s at a home node that returns to 1.3 Mbit/s. With nearly the old costs, five seeds of six failed too.
A backlog's answers wait behind all pushes, and the node took that wait for its pushers'. It gave up pushes that its line could carry, and no tally covered the fresh payments until the backlog had come.

| option | slowest fresh payment on three seeds, s |
| --- | --- |
| Before | 66, 67, 64 |
| Demand that the load has not fitted for 2 s | 63, 67, 64 |
| Take the network's rate from the median peer | 65, 67, 68 |
| In a catch-up, go by the pushes' own lag | 10.8, 8.3, 9.7 |
| That, and judge no pusher while the line is crowded | 9.7, 10.6, 8.8 |
| **That, and leave an offer to its pusher for 2.5 s at most, not 5** | 9.5, 7.7, 7.4; and 7.2, 5.0, 5.9 on three fresh ones |

That left the test half a second of margin. Each peer's first request was small, but its second took a whole first window, however late the answer had been. Eight of those hold 1.6 s of the line, which has little to spare.
These figures are for the two nodes of seeds 1 to 4, with the load cut to 62 s. We tuned on them.

| option | slowest fresh payment, s |
| --- | --- |
| Before | 9.5, 7.7, 7.4, 7.2 |
| Judge no pusher while the line is crowded. The table above claims that, but the code lacked it. | 7.6, 8.3, 8.0, 6.9 |
| That, and only two peers offer. One honest peer would no longer do. | 5.3, 7.2, 5.8, 6.5 |
| That first change, and a starved link claims no ids | 7.4, 8.1, 7.7, 6.8 |
| Ask the latest peers last | 9.3, 8.4, 6.1, 7.2 |
| Pace every peer that is not prompt. It would slow every catch-up. | 5.7, 7.8, 4.1, 7.1 |
| Each window grows from its share of the first two | 5.5, 6.8, 6.7, 7.2 |
| That, and judge no pusher | 3.9, 7.0, 4.6, 5.6 |

That also slowed a node whose backlog comes from one peer of eight, by a quarter. **So a window is narrowed only if its first answer is half a second late.** Seed 1 then took 6.0 s, and the fresh seed 11 took 5.4.

## A return at 10,000 a second

The aim is that a node which was away for 90 s has caught up 10 s after its return. [A later page](returning-node.md) has today's figures, and these are older. `larkspur-lab capacity wallets --rate 10000 --seconds 112 --away 90` measures it, with a million accounts.
The node had every payment after 44 and 47 s in two runs, and no entry was wrong. Both were on nine cores of a machine with five times more work than cores.
Alone on 32 cores, `31cfc84d` [took 17 to 23 s](results.md). The rest of this section is about the slower runs.

It takes about 20,000 payments a second from blocks, and needs 100,000. A step goes through three threads in turn, and the next can't be posted before its answer. A profile of the first 20 s gave these shares.

| phase | µs a payment, roughly | where it goes |
| --- | --- | --- |
| Reading the JSON, and checking signatures | 19 | The checks use every core, but the rest waits for them. |
| The commit | 12 | Comparing keys in RocksDB's table in memory |
| The relay's thread | 18 | Each payment joins the pool's log and the policy's tables, and is settled at once. |

Peers are no part of it. No single phase fits in 10 µs, so overlapping them would not be enough. Payments of final blocks could skip the pool and the checks, since they can't be relayed again. That would leave about 20 µs, and was not built.
Meanwhile some fresh payments took as long, since an old ledger holds a busy payer's later nonces back. We did not confirm that cause.

After the steps were made cheaper, a node that was away for 45 s at 5,000 a second had everything after 3.5 s, and fresh payments within 0.3 s. That is one run on four cores, and we changed nothing in the relay for it.

The testnet could not make this run. Its wallets post one payment at a time, and fell 36 s behind on three cores.

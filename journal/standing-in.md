# A spare stands in at once only for hops that fall silent

## The problem

With both hops away, a node refused wallets for 17 s. In a power cut that set the slowest payment, at 18.6 s from its first try, though waiting saved nothing: the hops stayed down.
But [never refusing names 25%](study-slowest-payment.md) in waves of restarts. Each stand-in is one more chance of a spy.

## What tells the cases apart

The study proposed counting the peers that have gone too. That can't work alone. Of six peers, two or more are gone for 11% of the nodes when a tenth fail, and for only 34% when a fifth restart.
A threshold that refuses under 0.01% in the power cut must be four of six, which a wave of restarts seldom reaches.

How a hop goes says more. One that restarts closes its link, and one that loses power falls silent. A partition is silent too, but on its small side most peers go as well, and most of the traffic.

## The curve

Commit `364c7676` has a switch for each row. *Exposure* is the mean of 1 − 0.9^k, where a key has been shown to k hops. It varies less than the share that spies name.
Restarts are `rolling-restarts.toml` with 150 public and 700 home nodes. Partitions are `short-partitions.toml` with 100 and 450, and no discovery. Neither has spies, and each is seed 1.

| a spare stands in at once | restarts: refused | exposure | partitions: refused | exposure |
| --- | --- | --- | --- | --- |
| never, as before | 2.0% | 14.4% | 7.5% | 21.8% |
| for silent hops, with under 2 of 6 peers gone | 2.0% | 14.4% | 7.4% | 21.7% |
| the same, under 3 | 2.0% | 14.4% | 7.3% | 21.9% |
| **the same, under 4** | **2.0%** | **14.4%** | **7.1%** | **22.1%** |
| and for hops that hang up | 0.3% | 15.4% | 7.1% | 22.1% |
| the chosen rule, and always for an acknowledged payment | 2.0% | 14.4% | 7.0% | 24.9% |
| always | none | 15.6% | none | 28.2% |

All rows but the first and the last allow no second stand-in within ten minutes of the hops' return.

Hops that hang up cost a point on this mild seed. Seed 9103 of the full scenario has under a point to spare, so privacy wins: **a tenth of the nodes that crash, and close their links, still get wallets refused.**

## Wrong guesses

- **The reserve at once for every acknowledged payment**, as the study had it, costs 2.8 points in partitions. It gains nothing from the wallet's first try, since others are being refused. So one rule decides both.
- **`respite` seemed needless.** Without it the partitions' exposure is 24.5%, so it stays.
- **Refusing as soon as both hops have stopped**, and not after 2.8 s, refused 8.0% and gained nothing.

## The tail at full size

This is seed 96112 of `power-cut.toml`, with 14,000 nodes at 3,000 a second. A wallet whose own node is cut counts in the main number, and `reach99_where_node_ran` leaves it out.

| took | why | now |
| --- | --- | --- |
| 9.0 to 9.6 s, five payments | Their node lost power within 0.1 s of the first try, before a live hop had them. The only copy was on its disk for 8 s. Two took 10.1 and 10.2 s to the last node. | The same. None took over 10 s, which may be chance. |
| 4.88 s | Both hops and four of six peers were dead. The sender took that for a partition, and waited for the last resort. | 2.58 s is the slowest. If three quarters of the payments still come, it is no partition. |
| up to 1 s more | Two dead peers passed for late ones. So 572 nodes thought that their line was strained, and stretched every timer. | A peer is late only if it speaks meanwhile. The p99 to every node fell from 2.75 to 2.40 s. |

Spies who cut a node off can feign the traffic by paying on its side. That wins one stand-in in ten minutes, which a cut of 17 s wins anyway.

## Limits

A node without discovery has no reserve, and uses a peer after 1.2 s. The simulator gives its nodes one, as discovery would.
The reserve is dialled when the first hop stops, so it learns that the node has a payment on its way, though perhaps not which. That takes a busy network, since only there can a hop stop.

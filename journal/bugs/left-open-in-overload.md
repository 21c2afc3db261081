# What is left open in an overload

[A congestion window](../admission-window.md) has since replaced the cap, and cured the refusals for a lag of 0.3 s.

A node sees only its own wallets, the pools' rate and the lag. Those look the same in an overload and in the rush after a fault. So each case here sets one promise against another.

## Quiet wallets

`overload-by-quiet-wallets` offers 7,500 payments a second at 500 nodes, where about 4,500 are carried. The lag takes 7.5 s to reach the 4 s at which quiet wallets are cut. Each row is one run of seed 1.

| quiet wallets are cut at a lag of | acknowledged | late | slowest to 99% of nodes |
| --- | --- | --- | --- |
| 4 s | 116,427 | 74,255 | 24.2 s |
| 1 s | 110,300 | 0 | 7.8 s |

So a lower `kDireLag` cures it. It was not kept, because [the manual](../../docs/operators/operating.md#overload) promises quiet wallets the 4 s. And one heal at the peak gave a node a lag of 0.96 s, where nobody may be refused.
Nodes could tell the two apart if they told each other what their wallets send. That would name senders.

**Test.** `test_an_overload_by_quiet_wallets…`.

## The first cut

The cap falls for as long as the lag grows, though that comes of earlier payments. We kept it above half of what the network seems to carry: all that was let in, over the time so far plus the lag.
`TheFirstCutLeavesWallets…` then passes. These are runs of `overload-of-public-uploads`:

| seed | acknowledged, before | with it | slowest, before | with it |
| --- | --- | --- | --- | --- |
| 71 | 167,011 | 170,901 | 7.7 s | 7.8 s |
| 72 | 186,333 | 188,277 | 7.2 s | 7.9 s |
| 73 | 163,982 | 169,103 | 6.4 s | 7.4 s |
| 74 | 212,295 | 211,898 | 7.2 s | 7.5 s |

It was not kept. It gains 3% at most, which no promise asks for, and takes up to a second from a deadline that is promised.

## The others

| case | why it stays | test |
| --- | --- | --- |
| Processors carry under 3,200 a second. In `short-of-cpu`, payments take up to 36 s. | The fourth promise forbids a refusal at 3,000 a second, whatever strangers do. They can lengthen the wait for input, which is the only sign that a node has of its own. No cure was tried. | `test_nodes_that_are_short_of_cpu…` |
| [A lag of 0.3 s at 10,000 a second](../heavy-cluster.md) gets wallets refused. | The manual promises refusals from 0.2 s. Twice what the uploads carry already makes payments take 7 to 9 s, so the cut can't come much later. The real runs had cores that were over 93% busy. No cure was tried. | `ALagOfAThirdOfASecond…` |
| A busy wallet begins just before a rush. | Its node sees just what it would if that wallet were the cause. No cure was tried. | `AWalletThatBegins…` |
| Most of a node's peers feign lag. | It has only their word for the lag of others. The floor of 3,170 a second bounds what they gain. No cure was tried. | `PeersThatFeignLag…` |

There was no time for the 9,436 refusals of [a real hour](../cold-entries.md), which may be of the second kind. Nor was there for answers that take over a second on overloaded machines, or for [entries that showed later than they claim](../at-scale.md).

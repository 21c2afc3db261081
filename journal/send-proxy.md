# Sending through Tor: the sender's rules

One sender in ten has a spy as its first hop, and [no readable stem does better](readable-first-hop.md). With `--send-proxy` a node's own payments leave through Tor.
Tor hides the connection. What is left is everything else that could tie a key to a node. [real-tor.md](real-tor.md) has the sockets and the public node's side.

## The relay never hears of the payment

`ProxiedPayments` stands beside the relay, and holds only `const` references to it and to the pool. So nothing on the direct links can depend on whose a payment is, and the compiler checks that.
The relay gained one `const` method, `vet`, which makes the checks that `submit` already made. A payment is done with once the pool has it on disk. An echo is harmless, since the pool spreads whatever it holds.

`tests/proxied/two_worlds_test.cpp` tells 14 stories, among them rivals, a full pool, a restart and reorganisations. It compares every byte and moment on every link, with and without the payment.
As a control, it sees a difference in every story when the payment is sent the ordinary way.

## Whom to hand it to

| recipients | named, on 2,100 nodes | |
| --- | --- | --- |
| The node's own peers | 37% | Spies compare who was visited with who dials whom. |
| Whatever one seed names | 100% | It gives each asker addresses of its own. It also keeps the payments. |
| **What two of six seeds name** | 0.0 to 0.3% | On 14,000 nodes. |

We did not build a crawl beyond the seeds. A seed that lies names only spies, who name only spies, so each further step can only raise their share.

A seed that lies can still pick among the addresses that just one honest seed names. It can take all the spies among them, or a different sixteenth for each asker. How much that gives depends on how many seeds there are.
These figures are calculated, for 2,000 public nodes of which 30% spy, and the liar's best tactic:

| seeds | named | keys whose first four routes all fail |
| --- | --- | --- |
| 3 | 5.7% | 29% |
| 4 | 1.5% | 17% |
| **6** | 0.25% | 9% |

The model began with four seeds. We raised it to six because of this table, and the guide now asks for six. With three, the simulator named 4.8%. Two seeds that lie together defeat the rule.

Three things were wrong at first (`c23147c`):

- **A bad exit can answer in a seed's place.** With the liar, that makes two votes. We asked for two matching answers in a row, which by calculation still lets 6% of newcomers be tagged. Now four circuits of five must agree.
- **The first two lists were used at once.** If one was the liar's, it had chosen every recipient: 15.7% named with three seeds. Now most seeds must have answered.
- **A wide key had 16 recipients.** Each is another sample of the liar's fingerprint. Twelve cut the calculated figure by about a third.

A liar has to know who is asking. It can guess that only when a node first starts, so the first list is replaced after about two minutes. The simulator tells it outright.

## When to try again

With 30% of public nodes and 10% of exits hostile, it takes a dozen recipients or more to be sure of an honest one. Sending everything to so many is dear. But a retry shows that the sender lacked the payment at that moment,
and spies know which nodes did. No choice of timer avoids that, since spies who hold a payment can release it just before any deadline.

So we limited how much the sender can say. What has been queued is sent even if the payment comes back meanwhile, and a key can be *widened*, or given more recipients, only once.

| rule | outcomes that spies can tell apart | named by delays, on 2,100 nodes with 50 payments a key |
| --- | --- | --- |
| Send each payment again if it is not back after 1.5 s | 2 for each payment | 48% |
| The first payment that is not back after 4 s widens the key (`0c70d99`, removed in `a090bed`) | 1 more than its payments | 1.9% |
| **Only one of its first eight may** | 9 | 0%, of about 100 keys |

We thought that the second rule was enough, and on 14,000 nodes it named 0.6% with all clues together. But its bound grows with a key's payments, and a shop makes thousands.
The price of the third is that a busy key also sends to four seeds, and sends everything twice. That is 16 copies in place of 4, or 2 Mbit/s at 50 payments a second. The count starts afresh when the node restarts.

The wait was 4.5 s at first, and the slowest payment then took 8.8 s of the promised 10. Recipients launch at once, with no further hop, for the same reason.

## What the swarm found

15% of its scenarios have a send proxy. In about 2,300 of them it found the following. The next 748 were clean.

| seed | what happened | the change |
| --- | --- | --- |
| 1814, 5977 | Wallets were refused over 5 s after Tor was back. | Four probes begin together. |
| 3742 | A frozen node blamed its proxy. | Silence is counted from the first probe. |
| 4462 | Both recipients declined a payment, since they had yet to hear of the block that funded it. | Old routes get the second attempt too. |
| 20370, 21144 | Visits to recipients that hung used up all 256 sockets, or held the second attempt. | A route is replaced after 3 s of silence. |
| 3591, 25576; 30374 with `--shops` | The judge was wrong. A frozen node can't notice that Tor is back, and Tor can't carry a hundred new keys a second, or much during a partition. | It excuses those, [within limits](judge.md). |

## tor.toml

| seed | code | `hit_rate_proxied` | seconds to 99% of nodes, all senders: median / p99 / slowest | late or lost |
| --- | --- | --- | --- | --- |
| 11 | while any payment could widen a key | 0.6% | 2.3 / 4.6 / 8.1 | none |
| 12 | `a090bed` | 0.2% | 2.2 / 4.5 / 8.3 | none |
| 7001 to 7005 | `94011b0` | 0.70, 0.68, 0.21, 0.17 and **1.13%** | 2.3 / 4.6 / 8.4 at worst | none |

The last seed misses the target of 1%. One key is 0.2 points, and the lying seed alone names four keys there.

A run takes 2,100 CPU-seconds and 13 GiB. On 2,100 nodes the best estimator named 2.2%, which is two keys of about a hundred, since there are fewer users to hide among.
With `tor.without`, on 14,000 nodes but fewer payments, `visit-logs` named 59% and `delayed-return` 42%.

The direct senders of the same runs are named 41 to 48% of the time. [The model of Tor](../docs/scenario-format.md#tor) gives no guard to the spies. Whoever has a spy's guard is named, and `tor.spy_guards` shows that.

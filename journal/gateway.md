# Wallets with no node pay through gateways

A home node moves about 330 GB a month, and most payers have a phone. The node's own API could not be opened to them, since it tells which payments are the node's own.
So a public node can open [a second one](../docs/operators/gateway.md). The hard rule is that no answer of it, nor its speed, may depend on the node's stems or own payments.

## What the usual submission would have shown

A spy on a stem has the payment's bytes, and can post them to every gateway. We read the existing path for what would differ at the sender's. These were found by reading, and not measured.

| on the node's own API | what it shows | at a gateway |
| --- | --- | --- |
| A repeat is acknowledged with no sync. | The payment is already in the outbox. With a disk that hangs, the answer itself differs. | Every submission writes and syncs, if only a few dozen bytes. |
| A repeat is acknowledged where a new payment would be refused. | The same. | Only what is in the pool counts as a repeat. |
| Payments in flight count against their payer's balance and rivals. | The payer uses this node. | Only the pool counts. |
| `first-hop-away`, `proxy-down`, and `queue-full` by the upload or the overload cap. | The state of the quiet links, and how much the node pays. | The first three don't apply, and guests have a cap of their own. |
| The event loop and the disk are shared. | When the node is busy with a payment. | Answers leave on a beat. |

Not counting what is in flight lets a cheat be acknowledged more than it owns. We could have dropped that surplus unsent, since a cheat is promised nothing. But a busy payer who passes the cap by mistake would lose
acknowledged payments. So it is kept, and refused only once 16,384 payments are stuck.

A beat of 900 ms would hide even the slowest disk that still acknowledges. It would also take a far wallet past the promised second, so it is 250 ms. A log of the guests' own would not have helped, since the disk is the same.
They share the outbox, where a record costs one more value of an existing byte, and so get its repairs too.

## The lists

Scanning the pool for a payee reads every body. A sorted batch costs 16 bytes an entry, and a waiting wallet one binary search in each. Sorting also removes the order of arrival, so nothing needs shuffling.

A cursor that outlived a restart would need the batches on disk, or would have to be the pool's position, sealed. Refusing it costs a wallet one more request, and the gateway nothing.

A prefix that matches 100 ids of the whole pool hides nothing. At 400 a second that is 13 bits, and the last ten seconds have under one such id. So `prefix_bits` counts ten seconds only. With whole hex digits, a check would
have cost up to sixteen times its least, so the lists take `bits`.

## Finding gateways

A flag in the address book would have changed gossip and the saved book, and let a seed say who is a gateway. A wallet asks the nodes themselves, once. It takes about 60 visits to find six gateways, if one public node in ten is one.

## In the simulator

The target was that spies name under 13% of light wallets' payments. A tenth are given to a spy at once, so the checks may cost three points. The first two rows are sums on paper. The others are seeds 111 to 113 of this:

    larkspur-lab sim scenarios/light-wallets.toml --set network.public=600 --set network.home=3600 --set load.once_each=true --set load.seconds=20

| the wallet's rule | given to a spy | named |
| --- | --- | --- |
| The stand-in is also the checker. A spy there only has to say no. | 19% | 19% |
| A checker that never carries. A lying one has the payment shown to three stand-ins. | 13% | more |
| A second checker is asked before any resend. | 11.0, 12.0, 12.1% | 12.2, 13.0, 13.1% |
| **The stand-in is asked too.** | 10.7, 11.6, 11.7% | 11.9, 12.7, 12.8% |

We added the last rule after seeing those seeds. Seeds 121 to 123 then gave 12.2, 11.9 and 12.2%. On 14,000 nodes, without that rule, seeds 101 to 103 had given 13.1, 12.6 and 11.6%.
With 3,213 wallets, luck moves a share by about 0.6 points. Most of the gap between the columns is swallowed payments, which a checker knows by their lateness.
Our first estimator counted every resend as such a sign, and gave 13.1% on seed 1. But a resend to a gateway whose pool has the payment goes no further, so nobody can see it.

**We did not cure repeated keys.** With one key for each wallet and nine payments each, spies named 19.4% where fresh keys gave 12.5% (seed 101, 1,500 nodes, before the last rule). On 14,000 nodes it was 19.8%. A check leaves about twenty keys, and two checks leave one.
Rotating the checkers is worse, since spies pool what they see. Checking only a gateway's first payment would let it swallow the later ones. A cure would be a checker's signed list, passed on by the wallet's own gateway.

Each gateway that swallows costs about two seconds more. The slowest payments of those runs took 5.6 to 8.5 s. One wallet in 8,000 has three such gateways, and may then miss the 10 s.

## What it carries

`bench/gateway_wallets.py` ran on two cores of a busy machine, which it shared with its two nodes. Each run has 10,000 waiting wallets. None was refused, and each payee heard of each payment once.

| payments a second | a greedy caller | acknowledged, p50 / p99 | payee told, p50 / p99 | the node's cores |
| --- | --- | --- | --- | --- |
| 400 | none | 0.25 / 0.26 s | 0.79 / 1.05 s | 0.3 |
| 400 | 143,033 refused, and 68 served | 0.25 / 0.50 s | 0.81 / 1.29 s | 0.6 |
| 10,000 | none | 0.29 / 1.01 s | 0.97 / 1.86 s | 1.1 |
| 10,000 | 22,955 refused, and 51 served | 0.97 / 1.97 s | 1.69 / 2.74 s | 1.1 |

On a quiet machine the first two rows had 0.252 and 0.254 s at p99. There the third failed: payments filled the connections, so waiting wallets were answered at once, asked again, and got `429`. A crowded gateway now waits one period.
In the last two rows here, both cores were full, and the times include the benchmark's own lateness. After a crash, reading 180,000 entries again took 0.9 s.

Two things inside the beat still showed when an answer was ready: its `Date`, and the moment at which its bytes were charged to the caller. We found both by reading.

## Trying to tell two gateways apart

After it was written, we gave two real gateways the same blocks, and only one of them a payment. We then compared their answers to ten requests: the account, the fees, the lists, and posts of a copy, a forgery, a rival, a replacement and the next nonce.
The nodes had no honest peer, so the payment stayed where it was.

| what one of them held | result |
| --- | --- |
| An own payment: waiting, swallowed by its first hop, made unaffordable, replaced, or after a crash | No difference in status, headers or body |
| A peer's stem | No difference |
| 400 own payments, posted among 400 new ones | The medians were 251.85 and 251.88 ms. An own one was the faster of a pair 52% of the time, which is within chance. |
| An own payment that a block confirmed before any pool had it | **Only the sender lists it**, until its peers have fetched it. |
| More than 16,384 own payments that a block left unaffordable | **The surplus shows.** It is set aside in the pool, so `prefix_bits` counts it, and a cheap replacement of it gets `402` where the other gateway says `202`. |

Both had one cause: the gateway takes the pool for the fluff, and the pool's log also kept own payments that never left. Hiding such entries in the lists would have missed the policy's answers, and would not have
outlived a restart. So a gateway keeps them out of its pool. The surplus stays on the shelf, and counts against the node's own wallets. A confirmed one stays in the outbox until a peer asks for it.
[Both cases](../tests/process/test_gateway_twins.py) now show no difference.

We also killed a gateway four times under 40 wallets, while its only peer was frozen. All 680 payments that it had acknowledged arrived.

## A second try

Somebody who had written none of it tried again at `e388099b`, as a client of real gateways. **It found one more leak.**

The pool spares own entries when a flood makes it drop what is set aside. Two gateways had the same payment in their pools, and at one it was an own one. A block made it unaffordable, and 1,200 other payments were then set aside in a pool of 0.25 MB.

| request | the sender | the other gateway |
| --- | --- | --- |
| The list of that id, from an earlier cursor | nothing | `"gap": true`, or `410` |
| The same list, once the money is back | the payment | nothing |
| The payer's `pending_nonce` then | 1 | 0 |

A spy needs such a block, and a flood of twice the pool. Hiding the entry in the lists would have left the last row. Sparing only guests' payments would have shown the sender to a spy who posts a copy.
So a gateway's pool spares nothing, as with a send proxy, and the outbox takes back what is dropped. That had a limit which stuck guests could use up, so they are now counted apart.
It costs this: while 32,768 guests' payments are stuck, a guest's payment that was dropped waits on the disk.

A stranger's copy could also turn the record of an own payment into a guest's, once that had left the pool. It no longer can.

Nothing else showed. One gateway held 300 own payments and 300 stems, and 300 more were new to it. They were asked about in a random order, a hundred at a time.
The status, the length and every header but `Date` were the same for all 900. Luck moves the last two columns by 2.4 points.

| request | median, ms: own / stem / new | own faster than new | stem faster than new |
| --- | --- | --- | --- |
| The payer's account | 51.59 / 51.44 / 51.53 | 48% | 51% |
| The list of that id | 54.27 / 53.69 / 53.78 | 47% | 49% |
| The same by `HEAD` | 52.10 / 51.96 / 51.83 | 46% | 48% |
| A forged replacement | 251.40 / 251.40 / 251.41 | 50% | 50% |
| A copy | 251.41 / 251.34 / 251.36 | 48% | 51% |

By reading only: a slow body can't shift the beat, which begins at the last byte. The limits on callers count nothing of the node's. A thin line puts own payments in the pool only at home.
A post that the pool alone would refuse does show when a known payment reaches the pool, before that is published. Any peer can ask for that too.
Not tried: loading a gateway until its work outlasts the beat. Nobody has tried since this cure.

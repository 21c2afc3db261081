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

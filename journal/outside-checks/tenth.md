# The tenth check

This checks `7b983ad7` from outside, with deadlines, and the upgrade from `185ce3b3`. Its author wrote none of the node's code.
[The list](../../tests/promises/LIST.md#n-added-in-020) gains N1 to N19, for the new requests. No acknowledged payment was lost, or late where that was judged.

## Runs

[The recorders](../../tests/soak/README.md) ran three at a time on five cores, which were 82 to 89% busy. In the timed runs the recorder never stalled for over 0.23 s.
Those have 24 nodes and about 170 payments a second.

| run at `7b983ad7` | acknowledged | slowest to every node | result |
| --- | --- | --- | --- |
| Timed `failures` 20021 | 22,060 | 6.5 s | find 4 |
| Timed `hops` 20022 | 25,126 | 6.6 s | held |
| Timed `upgrade` 20023 | 21,486 | 6.6 s | held |
| Timed `mixed` 20024 | 19,941 | 6.0 s | held |
| Rolling 20028 | 37,259 | | held |
| Verdicts `wallets` 20025 and `upgrade` 20026 | | | held, but the judge excuses find 2 |
| Verdicts `steps` 20027 | | | find 3 |

`first-hop-away` lasted 17 s at most. It refused 0.1% of the payments in the upgrade, 1.5% in `failures` and 3% in `hops`. A gateway's waiting reader had each payment within 1.21 s of its pool.

The same plans first ran at `e388099b`, on seeds 20001 to 20011, and showed finds 1 to 3. There verdicts `forks` 20012 and `sleeps` 20013 held too.
So did soak `disks` 20015, and `peak` 20014, whose slowest payment took 4.8 s at 2,950 a second.

A short repeat at `ec52779d` still showed finds 1 to 3. Timed `failures` 20033 and `upgrade` 20032 held, with 44,062 payments and a slowest of 5.9 s.
Verdicts `wallets` 20031 had one violation: a gateway that had just started refused a list with `503 queue-full`, which its page does not mention.

## Finds

| find | promise | what | now |
| --- | --- | --- | --- |
| 1 | O2 | SIGTERM hangs up on wallets that wait at a gateway, though their payments may travel. Post one, and send the signal within 0.2 s: 20 of 20 got no answer. | open |
| 2 | N4 | A snapshot spends a pooled payment's nonce, and its `since` is too high to say on what. The node says `seen`, but its gateway drops the payment from both lists, with no `gap`. A payee's reader missed 105 in one run. | open |
| 3 | N7, N9, R19 | For about 0.15 s after a very fast clock is put back, a node still goes by it: `expired`, `bad-expiry` and a taken `pending_nonce`. Seed 20027 also had three misses by `lookup`, and four `queue-full` that the judge does not allow. | open |
| 4 | N11 | A watch that was made again at a wiped node gave no gap for `from_height=1`. | The judge's fault, not yet mended: the watch began before block 2, so none was owed. |
| 5 | | The changelog said that an older program refuses a wallet that has bumped. `185ce3b3` goes on paying from it. | mended |

## Old and new nodes

They refuse nothing of each other. They are peers in both directions, old nodes serve as quiet hops, and neither blamed the other in its log. Upgrading home nodes first worked too.
One experiment at `e388099b` showed the following. Each version's `wallet pay` works at the other's node. An old node refuses a bump, and lists a new node's as a conflict.
The old program refuses a converted folder with a reason. A snapshot without `since` gets `400`. N16 held through power cuts, and a gateway limited one caller while it served another.

## The judges

The verdicts' judge excused more than the documents do.

| it allowed | it now demands |
| --- | --- |
| `conflict`, if anybody ever signed a rival | a rival in that pool by then, or a spent nonce |
| `queue-full`, during any block or catch-up | a reorganisation |
| showing a payment 5 s before the pool had it, which is longer than most stems | that `lookup` and `best` wait for the pool, and a gateway 0.5 s more |
| any `503` within 2 s of a fault, and any `events-pending`, on the new requests | the fault itself, or a wait of 2 s |
| an upgrade to take back any `replaced` of an own payment in no pool | that a snapshot gave it |
| a cover with no `safe` | `safe`, after 20 quiet seconds |

The timed judge was loosened once. A node that had been frozen for 5 s said `first-hop-away` within 0.2 s of waking, though both hops ran. [A closed or silent link counts as away](../../docs/behaviour.md#the-stem), so that is allowed for 0.5 s.

## Not checked

The share of senders that spies name, Tor, hostile peers, lying gateways, the two clients, thin lines, rates above 2,950 a second, and how good the suggested fee is.

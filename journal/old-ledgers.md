# An old view says "try again"

**The problem.** A node judges by the blocks and peers that it has. With none, or with old ones, it still gave final answers: `422 unfunded` to a funded payer, and a gap for a payment that a node in reach held.

| case | now | what else we considered |
| --- | --- | --- |
| No block since the start, none for the timeout, or a newer one is known | `503 ledger-behind`, in place of `unfunded` | Using `watching`. A node with no peer is never watching, so it could never say `unfunded`. |
| The payment fails only because of its payer's higher nonces | `503 queue-full` | `202`, since a pool would take it from a peer. But that makes payments unaffordable which the node has already acknowledged. |
| A block came a second ago, and the next may exist | `422 unfunded`, with the ledger's `height` | Nothing. No node can know of a block that it has not been sent. |
| The chain has spent the nonce, and the ledger has forgotten on what | `409 conflict`, with `next_nonce` | A new code. The example wallet of every release looks for `conflict`, to learn that a nonce is taken. |
| The node has no peer | No `missed-payments` | [Waits of 18, 29 and 31 s](bugs/wiped-without-a-seed.md) had been tried. Each gave either late gaps or needless ones. |

A block that a node had before its start does not count, since the node can't know how long it was away.

The last row changes the shop's second promise: for a new or wiped node, the 30 s count from its first peer. That removed the notion of a newcomer from the relay and from discovery.
The judge first took a node's first link for its first peer. That was wrong, since a visit to a seed is a link too. The simulator now records when the relay first had one.

**What each gained.** In 6,000 seeds of [the store's model](../tests/model/README.md), 1,598 had `unfunded` from a ledger that was behind, and 64 had it for higher nonces' sake. In 15,000 seeds there is now none of either.

**What is left.** A sole holder that is slower than 32 kbit/s causes a gap, and a `409` can name a rival that a power cut erases. [Limits](../docs/limits.md) says why no design does better.

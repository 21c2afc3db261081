# Many seeds of the store's model and the shops' swarm

**Problem.** The aims were 200,000 fresh seeds of [the store's model](../tests/model/README.md), and 20,000 of `swarm --shops --edges` with no unpaid sale. A few thousand and 900 had run, on a machine that was short of cores.

## What a seed costs

| | CPU for a seed | what was tried |
| --- | --- | --- |
| The model | 0.06 s, or 0.45 s with a crowd | Its disk is in memory already, so tmpfs gains nothing. The profile is flat: `malloc` has 16%, and the seeded random bytes 13%. Drawing those faster would change every pinned story. |
| The swarm | 1.7 s | Half is Ed25519 on the makers' sheets. A preloaded library put a keyed BLAKE2 in its place, for sheets alone, and a seed then took 0.95 s. Seed 97000152 gave the same result with and without it, but for `cost`. |

So neither can be made several times quicker cheaply, and the model never needed it: 200,000 seeds are four CPU-hours. The library stays out of the tree, since it changes no result.

## What they found

| seed | what showed | cause | cure |
| --- | --- | --- | --- |
| Model, 471002076 | **An acknowledged payment was lost** with one ruined file. | A power cut left it in one of the outbox's two files, unacknowledged. After the start a repeat got `202`. | A start gives each file what only its twin has. Marks and followed keys already did so. |
| Model, 55002253, 652000770 and 171003946 | A replaced payment was never `final`. | [See below](#a-replaced-payment-that-was-never-final). | |
| Swarm, 97000152 | An unpaid sale | A fork dropped the payer's earlier nonces, and the last draft had their rivals. That is the promise's assumption, but the judge knew it only once a block had confirmed those. | It judges the dropped spend as it does a sale. |
| Swarm, 97101859 | An unpaid sale | The stand-in chain forked away the sale's block after its expiry. Its forks' first blocks have no draft, which breaks the makers' fifth rule. | It makes no fork that lets a payment expire which may be pledged. |

Neither unpaid sale was a node's fault. The second shows that the promise needs the makers' rules kept, and a block every 90 s, on the branch that wins.

## A replaced payment that was never final

If only the account shows a nonce as spent, the verdict had the height of the newest block, which always stays ahead of `final`.
The model showed that with a late block that was soon forgotten. It takes no fault at all on a chain that can move a nonce without listing a payment.

| option | outcome |
| --- | --- |
| It is final if no block above `final` has changed its sender's account | A payer who is paid in every block would never be final. Not built. |
| Take the height of the newest forgotten block | It calls a nonce final that a new block has moved unlisted, which is the dangerous side. Not built. |
| Keep every block for 80 minutes after it came | A node that catches up on a day would keep a day's spends. Not built. |
| **Take the height at which the pool replaced it** | It is never too low. But after a step of many blocks, or a restart, it is a few blocks late. |
| **Keep a late block while a replaced entry lives** | The spend is then there, and the height exact. It also lets a deep fork find the entry, which was our worry about the last option. |

## A spent nonce that stayed open

Twenty real machines showed this one, as `settled_came_back`, and neither program here could have. The ledger shows a step's accounts at one moment, and the policy gets them in pieces.
A payment that came between two pieces was judged by its payer's old account. If the block had passed its nonce over, the pool took it, and the policy then ignored it as spent. So it stayed open until it expired.
The policy now asks the ledger for the nonce each time, and reviews any open entry that arrives with a spent one. The model's payers fit in one piece, and the simulator gives a block whole.

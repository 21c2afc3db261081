# Many seeds of the store's model and the shops' swarm

**Problem.** The aims were 200,000 fresh seeds of [the store's model](../tests/model/README.md), and 20,000 of `swarm --shops --edges` with no unpaid sale. A few thousand and 900 had run, on a machine that was short of cores.

## What a seed costs

| | CPU for a seed | what was tried |
| --- | --- | --- |
| The model | 0.06 s, or 0.45 s with a crowd | Its disk is in memory already, so tmpfs gains nothing. The profile is flat: `malloc` has 16%, and the seeded random bytes 13%. Drawing those faster would change every pinned story. |
| The swarm | 1.7 s | Half is Ed25519 on the makers' sheets. A preloaded library put a keyed BLAKE2 in its place, for sheets alone, and a seed then took 0.95 s. Seed 97000152 gave the same result with and without it, but for `cost`. |

So neither can be made several times quicker cheaply, and the model never needed it: 200,000 seeds are four CPU-hours. The library stays out of the tree, since it changes no result.

## How many ran

**Both aims are missed.** The machine had three times as much work as cores, and these runs got three to eight of them. Every seed was fresh. The model's are spread evenly over its bands, with a tenth as many crowds, and half of the last three rows have a large ledger.

| the model, at | seeds | with a wrong answer |
| --- | --- | --- |
| `af0fb78d` | 24,300 | 2 |
| The first cures | 5,000 | 0 |
| `14554039` | 18,200 | 1 |
| `8ef4e045` | 34,500 | 1 |
| The last cure of `final` | 13,100 | 0 |

| the swarm, at | seeds | pledged payments | unpaid | excused by a fork | other broken runs |
| --- | --- | --- | --- | --- | --- |
| `af0fb78d` | 2,750 | 780,779 | 2 | 102 | 1 |
| The first cures of the lab | 2,250 | 619,370 | 2 | 64 | 2 |
| All four | 1,250 | 354,076 | 0 | 37 | 1 |

```sh
build/tests/store-model --seeds 476000000..476000999 --threads 3    # and so on, for each band
build/larkspur-lab swarm --shops --edges --seeds 97400000..97400249
```

**Fuzzing.** Under ASan and UBSan, `step` ran 2.8 million inputs, `snapshot` 1.3 million and `sheets` 12,576, in three CPU-minutes each. `marks` ran only 224 in 4.6. None found anything.

## What they found

| seed | what showed | cause | cure |
| --- | --- | --- | --- |
| Model, 471002076 | **An acknowledged payment was lost** with one ruined file. | A power cut left it in one of the outbox's two files, unacknowledged. After the start a repeat got `202`. | A start gives each file what only its twin has. Marks and followed keys already did so. |
| Model, 55002253, 652000770 and 171003946 | A replaced payment was never `final`. | [See below](#a-replaced-payment-that-was-never-final). | |
| Model, 1000173000529 | **A funded payment was turned away.** | With a large ledger, a snapshot names only the senders of unconfirmed entries. One dropped a block and confirmed its payment again. The rollback had enrolled that payer, who then kept an old balance. | The blocks after a rollback have their payers reviewed. |
| Swarm, 97301107 | **A rival of a pledged sale was confirmed.** | The handover's draft was made on the block that had just confirmed the sale, and so lacked it. A fork dropped that block, and the newcomer built with the rival. The guide's rule has the draft in a block, but the lab asked only that its payments be settled. | A handover counts once its parent is final. The guide now says so too. |
| Swarm, 97301129 | An unpaid sale | As for the next, but a last fork had dropped the block with the rivals. | The judge looks at the draft's own branch. |
| Swarm, 97000152 | An unpaid sale | A fork dropped the payer's earlier nonces, and the last draft had their rivals. That is the promise's assumption, but the judge knew it only once a block had confirmed those. | It judges the dropped spend as it does a sale. |
| Swarm, 97101859 | An unpaid sale | The stand-in chain forked away the sale's block after its expiry. Its forks' first blocks have no draft, which breaks the makers' fifth rule. | It makes no fork that lets a payment expire which may be pledged. |

No unpaid sale was a node's fault. Two were the judge's, and two show that the promise needs the makers' rules kept, and a block every 90 s, on the branch that wins.

## A replaced payment that was never final

If only the account shows a nonce as spent, the verdict had the height of the newest block, which always stays ahead of `final`.
The model showed that with a late block that was soon forgotten. It takes no fault at all on a chain that can move a nonce without listing a payment.

| option | outcome |
| --- | --- |
| It is final if no block above `final` has changed its sender's account | A payer who is paid in every block would never be final. Not built. |
| Take the height of the newest forgotten block | It calls a nonce final that a new block has moved unlisted, which is the dangerous side. Not built. |
| Keep every block for 80 minutes after it came | A node that catches up on a day would keep a day's spends. Not built. |
| **Take the height at which the pool replaced it** | We thought it never too low, but a check from outside showed an early `final`: after a fork, an entry that stayed replaced kept its dropped block's height. It now gets the new tip's. After a step of many blocks, or a restart, it is a few blocks late. |
| **Keep a late block while a replaced entry lives** | The spend is then there, and the height exact. It also lets a deep fork find the entry, which was our worry about the last option. |

## A spent nonce that stayed open

Twenty real machines showed this one, as `settled_came_back`, and neither program here could have. The ledger shows a step's accounts at one moment, and the policy gets them in pieces.
A payment that came between two pieces was judged by its payer's old account. If the block had passed its nonce over, the pool took it, and the policy then ignored it as spent. So it stayed open until it expired.
The policy now asks the ledger for the nonce each time, and reviews any open entry that arrives with a spent one. The model's payers fit in one piece, and the simulator gives a block whole.

## Left open

- **Model, 1000374000752: a needless `late-key`.** So has 1000400072131. Both cut the power as a watch is made on an empty disk, and then give a first step. The cause is not traced.
  Two guesses were built, and neither changed the story: calling `meet_ledger` at the start, and capping the gap at the height at which the key came.
- **Model, 1000000070711: `replaced` turns `unknown`,** for an own payment that had expired seven hours before. The block that replaced it was dated 40 minutes early. It is not traced.
- **Swarm, 97101757: two payments were not pledged within 30 s** at two makers' nodes. Their payer had six earlier ones that the lab's chain held back, and makers crashed throughout. Probably those nodes had restarted since the sheets with the earlier ones. That is not confirmed. 97400418 has one such payment.
- **Swarm, 97301385: 40 proxied payments missed the 30 s,** with pools of 130 kB. So they do at `af0fb78d`. It is not traced.
- **Swarm, 97200321: 34 payments were late,** in a batch that was cut short and is not counted above. It is not traced.
- **Swarm, 97301908: the judge calls two sales missed that the shops did show,** as at `af0fb78d`. The makers take block 30 at 72.5 s, so its sales are due at 82.5 s. Block 34 drops it in that very microsecond, as a debugger showed, and the makers' shops rightly open the sales again.
  `missed_deadline` lets a sale off only if its block is dropped *before* the deadline, but a shop's `confirmed` ends *at* the drop. So only makers fail: two, three and four makers give 4, 6 and 8 violations. With `chain.interval` a microsecond longer or shorter, there are none.
  The cure should be to let a sale off when the two times are equal. It was not built.

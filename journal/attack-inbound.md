# An attack from the inbound seat

One round against the rebuilt fluff and stem, as strangers of a public node. The code was read for weak rules first. Each was then tried on real processes on loopback,
on a loaded machine, once before its fix and once after.

Floods from strangers without coins did little. All three breaks needed a few coins, and worked through what honest nodes then did to each other.
Their tests are in [funded_stranger_test.cpp](../tests/relay/funded_stranger_test.cpp).

## What broke a promise

### Rivals as stems

One link sent 60 spends of each nonce as stems, up to 3 MB a second in all. The node had three outbound links of 2 Mbit/s. A queued stem is skipped once the pool has it,
but a third spend never reaches a pool. So the queues stayed full, the node's own stems were dropped, and its launches waited behind the flood.

| | launched by the sender | time to a node two links away |
| --- | --- | --- |
| before | 18 of 20 | most had not come after 40 s |
| after | 0 of 20 | 0.06 s at most |

A node now holds two spends of a nonce as stems, and ignores more. Copies count once, so a replay learns nothing from this. An own stem is never dropped from a full queue.

### Different spends at the two ends of a link

The stranger gave a node two spends of each nonce as stems, and its four outbound peers two others at the same moment. The node launched its pair, and the peers declined it and charged for it.
A launch can't be unsubscribed from. So all four hung up, again and again. The node was not `ready` in 40 of 144 samples, and a payment had not reached one peer after 15 s.

A public node no longer charges for a funded payer's declined launch, or for such a body once the budget is spent. Stems were free already, so strangers gain nothing new.
Afterwards no link was lost, and the node was `ready` in every sample.

### A reopened entry in every block

A node that reopens an entry hints to every peer, and each asks for a whole tally. A pass cost a byte for each entry, which is far more than a link earns between blocks.
A peer whose budget is spent is pushed nothing. The pool had 150,000 entries, and a block came every 2 s. The script posted those blocks itself, moving the funds of two accounts in turn.
Within 45 s, payments took up to 23 s to reach a home node, and it was no longer `ready`.

This needs no attacker. By arithmetic, 1.4 million entries and a reopening in each block of 15 s would have spent the savings in ten minutes, on every link at once.

There are two changes. A pass costs a byte for 16 entries, so a whole tally for each block fits the allowance. And the asker counts what its whole rounds cost at the peer,
and lets a hint wait while they have used half of the savings. The first alone is not enough, since pools that differ make each round list ids too.
Afterwards, over 150 s, the slowest payment took 0.11 s and the node stayed `ready`.

## What worked, and is not fixed

| attack | result | why it is left |
| --- | --- | --- |
| 110 links ask for whole tallies and dial again, while a home node with no other peer fetches 100,000 payments | Over 40 s. Before passes became cheaper it was 20 s, or 33 s if the strangers dialled more often. Fresh payments took 0.1 s | The thread is shared equally, and nothing tells the honest link apart. The node did not use discovery, so debts were not kept. A usual node has seven other peers. |
| Replay a stem with one hop to go, and see who launches it | The next hop for that payer, 20 times of 20 | It needs a stem that no pool has yet. |
| The same, to see whether the stem has already crossed that link | Right 4 times of 4: the next hop ignores a repeat on one link, and does not launch | Passing repeats on would let one link flood a whole route. The estimators don't use this, so its effect on the fifth promise is not measured. |
| Stems that each spend a payer's whole balance, up to 3 MB a second from 600,000 coins a key, on links of 2 Mbit/s | Own payments took up to 2.8 s. None was launched by its sender | It costs coins in proportion to the bytes. |

## What failed

- 110 links of random well-formed messages, dialling again when dropped, against a pool of 100,000. No crash, 40 MiB at most, wallets answered within 7 ms,
  payments at home within 0.11 s, always `ready`, and a newcomer caught up in 12 s.
- 40 payments a second, each replayed as a stem on 110 links. The first copy gets the payment launched, and that clears the rest out of the queue. Own payments took 0.32 s at most.
  At 240 a second, after the fixes, they took 1.1 s.

## Read, and not tried

- No way was found to a false gap, or to tell a public node's own payment from the answers that it gives.
- A request is answered with every entry that has the short id, and a peer with over 8,192 entries waiting is dropped. Thousands of ground triples could cost an honest peer its link during a catch-up. [Since fixed](bugs/ground-ids.md).
- Pushers are judged against the median. Payments that are ground into three shares could get the other two pushers demoted. [Since fixed](bugs/ground-slices.md).
- Only 64 debts are kept, so strangers with more links get fresh budgets. An honest node that shares an address with a stranger inherits its debt.
- A home node may have 3 MB requested of one peer, and drops it at 1 MiB overdrawn. A cheat whose third spends are all at that one peer could cost it that link.

# A double spend in a race

The design on this page was removed in `1571c4b`. [covered.md](covered.md) describes what replaced it.

## The problem

Every node is to learn of a cheat's conflict. But a pool takes what comes first, up to a limit. So a payer gives one half to each of two nodes, and at the same
moment four other nonces to the nodes between. Those decline both halves, and no node ever sees the two together. [The overdraft](settlement.md#the-overdraft)
had only raised the number from one to four.

The first eight tests of races_test.cpp were written before the fix, and all failed. So did
`test_no_race_of_other_nonces_hides_a_double_spend_on_a_line_of_nodes`, on four real processes.

## What can't be had

A proof that travels whole is only half an answer: somebody must first hold both halves. Until then a half looks like any other spend beyond its payer's limits.
Say the payer gives *n* spends to each side of a link. Whether the sides share a nonce is set disjointness, which takes bits in proportion to *n* by any protocol,
randomised ones too (Kalyanasundaram and Schnitger, 1992). The payer chooses *n* and pays nothing. So no design finds *every* conflict both in bounded
time and with bounded traffic. What is left to choose is which spends go first.

## The options

Only the last was built; the others fell on paper.

| option | why not |
| --- | --- |
| A larger overdraft | It moves the number, and every coin then fills more of every pool. |
| Pools take any nonce that is near the account's next | The window has to follow the balance, so for a poor payer it is a handful of nonces. |
| Pools keep the lowest nonces | That evicts, and nonces released in falling order would each cross the whole network, to every home node. |
| Each declined spend takes a random walk, and walks cross | It spreads the load, but only probably finds the pair, and a hostile node ends a walk. |
| Name the declined spends, and fetch them | A cheat can make short ids collide, so a name is 40 bytes for a body of 163, and needs a second fetcher. Through the first, a cheat could make honest requests lapse. |
| Flag the *payer* as an overspender | A shop is promised the conflict, and a node whose chain lags would accuse honest payers. |
| **Keep the lowest declined nonces outside the pool, and pass them among public nodes at a fixed pace** | Chosen. |

Lowest first, because it does not depend on who came first, and because it is the chain's own order. Higher nonces, however many, can neither hide nor delay a pair.
Lower ones can, but then the payment to the shop has a nonce thousands ahead of its account's, and the chain can't take it before all those.

Once the halves have met they go on as one `Conflict`, which replaced the list of the last 1,024 declined bodies: nothing can come between them any more.
After that the payer's other excess is dropped where it arrives.

Two more holes showed in writing the tests. A half that its own node had acknowledged stayed in the outbox for good, if the other nonces reached that pool
first. It now goes out after 3 s, without a stem, which may name an overspender's node. And a block that took a payer's money left its stranded spends
beyond the quota, which shut the pair out.

The independent check then found that a hostile peer could swallow a home node's half and echo it. The echo was kept for no peer, and the node's own launch was taken for a repeat.
`test_a_home_nodes_half_that_became_excess` holds the fix.

## Measured

On the tests' line of five public nodes and two at home, with the halves at its ends, 10 ms a link and spends of 300 bytes:

| other nonces, spread over the line | until all seven hold both halves |
| --- | --- |
| 100,000 higher | under 3 s (the test's limit) |
| 20, 1,000 or 2,000 lower | 0.5 s |
| 4,000 lower | 13.9 s |
| 16,000 lower | 103 s |
| 20,000 lower | not in 600 s |

With no cheat nothing changes. normal.toml and double-spend.toml, on 700 nodes with seed 11, gave the same times and overheads to the last printed digit.

The price is paid under a funded flood. 30 public and 110 home nodes, seed 11, before and after; no promise was broken:

| spam | honest payments, seconds to 99%: p50 / p99 / max | home overhead | network overhead |
| --- | --- | --- | --- |
| small | 0.73 / 1.88 / 3.28 → 0.73 / 1.87 / 3.30 | 178% → 184% | 75% → 148% |
| large | 0.76 / 2.08 / 3.59 → 0.79 / 2.24 / 3.24 | 172% → 197% | 56% → 142% |
| conflicts | 0.73 / 1.81 / 3.16 → 0.73 / 1.83 / 3.70 | 185% → 183% | 70% → 69% |

That is the 16 kB a second on each link between public nodes, which one cheap account can keep flowing. The pace is a compromise and was not tuned: with the burst it
carries about 2,400 ordinary spends in the 30 s that a payment has, and adds 256 kB a second to a public node with 16 public peers. The first two
runs also took the simulator half as much CPU again, or more on a busier machine. On 14 real processes, spam-small at 5,000 a second by each route broke no promise.

Three swarms broke none either: seeds 70,001 to 71,500, 72,001 to 73,500 and 74,001 to 74,800, the later ones with the changes of [outages.md](outages.md). The `chain`
and `relay` fuzz targets, which now send both messages, found nothing in 3 CPU-minutes each.

## Still hidden

- A pair above more lower nonces than the payer's share of 16,384. Other overspenders shrink that share and the pace alike: a thousand accounts leave each 16 spends.
- A second double spend of a payer whose first is known to all. So the shop's own payment may have no `conflicts`, while the payer's decoy has.
- Halves that can meet only through nodes that had not heard of the payer's funds when they came by, since a link carries each once.
- A half that costs more than the payer now owns, or that a block stranded before its partition healed.

The first was measured for one payer, and the rest are by reading.

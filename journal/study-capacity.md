# Study: what limits a node's rate

`185ce3b3` was built for 400 payments a second, and 3,000 in a spike. A national payment system averages 4,000 to 9,000. We asked what stands between us and 10,000 for hours, with spikes of 30,000.

Real nodes ran on loopback with a chain, and every answer and pool was checked. Each figure is one run on a busy EPYC with AVX-512. The harness is not in this repository.

## The event loop binds first

With default settings, nodes that were offered 10,000 a second acknowledged 4,700, because [the overload rule](overload.md) refused the rest. With the settings raised, five nodes carried all 10,000 on time.
At 30,000 they acknowledged 21,000 a second, and most of those were late somewhere.

These are microseconds for each payment. The floors are for 120 peers, from microbenchmarks, and those with ~ are estimates.

| stage | 8 peers | 120 peers | floor |
| --- | --- | --- | --- |
| The signature, on other threads | 65 | 65 | 4.1 |
| The compact encoding | 1.6 | 15.1 | 0.3 |
| The cipher and the id | 2.1 | 9.2 | 1.2 |
| Sockets | 1.8 | 8.8 | 4.3 |
| The feed and tallies | 1.3 | 6.2 | ~0.6 |
| The policy and the pool's index | 7.3 | 6.4 | ~0.2 |
| Applying blocks | 4.4 | 3.5 | ~0.1 |
| Decoding, allocation and wake-ups | 5.5 | 6.8 | ~0.7 |
| **The event loop in all** | **24** | **56** | **7.4** |
| Thousands a second at which it holds / fails | 36 / 45 | 12 / 15 | |

So a full public node's loop is at eight times its floor. A cache miss costs 370 ns if the next step waits for it, and 20 ns if several overlap.
Single HTTP posts at 10,000 a second take 92% of the loop. Each payment leaves 58 bytes in memory until it expires, and 4.9 µs of work at a restart.

Saturation is a cliff. A link that lags by a second gets offers in place of pushes, and offers cost more.

## Signatures

Every candidate agreed with libsodium on 32,768 edge cases.

| verifier | µs |
| --- | --- |
| OpenSSL 3.0, with libsodium's checks added | 79 |
| libsodium 1.0.18 or 1.0.22 | 44 |
| AWS-LC | 29 |
| Firedancer, one at a time | 18 |
| Firedancer, with tables for 64 busy keys | 8.7 |
| Our prototype, eight at a time in AVX-512 lanes | 6.0 |
| Firedancer, eight at a time | 4.1 |

We had expected tables for busy payers to win. Eight lanes beat them, and need no busy payers. Huge pages and another allocator were a small gain too, of 7 to 13%.

## The limits that come next

These rates are calculated from the constants.

| limit | payments a second at which it binds |
| --- | --- |
| A home node's copies of launches | 400, and 16,667 at a public node |
| A snapshot's 256 MiB | 950, or 2.4 million accounts |
| The overload rate | 3,600 |
| The doubtful entries of a tally | 7,000 and 27,000 |
| The ledger's 128 generations | 10,600, and its answers are then wrong |
| A payer's cap of 1,747 open payments | 15,000, for the busiest payer under Zipf's law |
| The request window, at 100 ms | 41,000 for each peer |
| A tally's buckets | 82,000 |

At 30,000 a second, the tables of offered ids, declined ids and loans hold 0.3, 0.5 and 3.7 s of traffic. Those of missed ids and unsynced bytes cover an outage of 70 s and a stall of 3.5 s.
And 2.5% of short ids collide with one of an hour's entries.

The line is a limit too. At 10,000 a second a home node downloads 24 Mbit/s, and an average public node uploads 190.

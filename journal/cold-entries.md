# Confirmed entries go cold

**The problem.** A settled entry stays in the pool's log until it expires. Each took 58 bytes of memory, and a start read and hashed its body in 4 to 5 µs.
An hour at 10,000 payments a second is 36 million entries. That would be 2 GB, and about three minutes to start.

## The design

With the chain's ledger, each segment but the newest 16 gets an [index file](../src/store/pool/segment_indexes.hpp), which holds the 40-byte row of each entry.
A confirmed entry that never had a rival then leaves memory, but for 12 bytes: its height, and a slot in [the table of ids](../src/relay/containers/position_table.hpp).

- **A new id reads no disk.** The table keeps 42 bits of each id's hash. Among 36 million, one new id in 120,000 matches falsely, and reads one page.
- **The file's fates [count only while its branch stands](engine-at-size.md#a-slow-start).** Otherwise a start adds its rows as open, and the ledger confirms them, as it always has. So a fork, a reset or a power cut can't make the file wrong.
- **An open entry holds up nothing.** Its row stays in memory, and those of its neighbours go.
- **A fork thaws** the rows that it reopens.

## The figures

`build/bench/store_pool_bench FOLDER 10000 64` drives the real store and policy in sped-up time, with a million accounts. Payments live for an hour.
It ran once, on four cores of an EPYC that had twice as much work as cores.

| | before | now |
| --- | --- | --- |
| Memory after 3 minutes | 309 MiB | 211 MiB |
| After 30, 60 and 64 minutes | not run; it grew by 32 MiB a minute | 471, 794 and 804 MiB |
| The deciding thread in minutes 5 and 64 | | 3.8 and 4.2 µs a payment |
| A restart after 2 minutes, three runs | 4.5 to 5.2 s | 1.8 to 2.1 s |
| A restart after 64 minutes | not run | 12 to 14 s, and then 580 MiB |

Five minutes at 30,000 a second took 358 MiB, and 8.5 s to restart. The hour was not run at that rate.
The benchmark has no links and no own payments, so a node needs more. It grows by about 17 bytes an entry, and not 12, since growing tables leave holes in the heap.

## A restart in under 15 s

A start made two random accesses for each entry, to a table of 400 MB: one to add it, and one for the ledger's confirmation. Over half of its time went on those.
These are restarts of one folder of 64 minutes, which has 17 GB and was in the page cache. The machine had over twice as much work as cores.

| each on top of the last | seconds |
| --- | --- |
| Before | 26.4, 28.3 and 36.3 |
| [The heap keeps what is freed, and has huge pages](../src/program/roomy_heap.hpp). A node did the first already, but the benchmark did not. | 21.3 |
| The table is filled a shard at a time, and a confirmation first tries a table of 2 MiB with the next rows | 15.2 |
| That table is filled in runs, and not two rows at a time | 11.9, 13.0 and 13.5 |

The 36.3 and the two single runs were under the profiler. A start peaks at 770 MiB. The small table helps only if blocks list payments within about 25,000 entries of the order in which they came.
A disk that is not cached adds its time for 6 GB of indexes and blocks.

## A real hour

`larkspur-lab capacity network --homes 0 --rate 10000 --seconds 3600 --life 11 --restart --seed 7` ran once, with the store of `4eb8afec`. Three public nodes and the load shared six cores of a busy machine.

Of 36 million payments, 9,436 were refused with `queue-full`. Why and when is not traced. All the others were confirmed, and none was late, missing or wrong at any node.
The slowest reached a pool 0.46 s after its acknowledgement, and the p99 was 0.05 s. After a kill at the end, the first node answered in 6.8 s.

| minute | 10 | 20 | 30 | 40 | 50 | 60 |
| --- | --- | --- | --- | --- | --- | --- |
| The busiest node's memory, in MiB | 277 | 311 | 327 | 343 | 354 | 369 |
| Its CPU in those ten minutes, in seconds | 287 | 298 | 319 | 317 | 297 | 293 |
| The three nodes' disk, in GB | 12 | 17 | 23 | 28 | 33 | 39 |

The most memory was 387 MiB. Memory and disk were still growing, since own records stay for 71 minutes and blocks for 85. At the end, own records took 18.7 GB, blocks 13.5 and the pools 6.5.

**Payments lived for only about eight minutes**, so that the run fitted in 40 GB. The wallets' usual 20 would need about 47 GB, and a whole hour about 71. For that life there are only the sped-up figures above.

## What is left

- A start still reads a whole segment if that has been rewritten, if any of its entries had expired when it was indexed, or if half were then unconfirmed. A node that follows shops also reads each that has an expired entry.
- A short id has 32 bits, so among an hour's entries 0.8% of new ones have a twin. Looking one up reads a page of an index. An offer of it passes for held, and the payment waits for its push or a tally.
  Letting offers ignore cold entries was written and taken out, unmeasured: a peer whose offers lag by more than the 16 segments would be asked for everything again.
- A payer's cap holds 1,747 payments of 300 bytes. At 30,000 a second, with four seconds to a confirmation, the busiest payer passed it.

## Designs that were not built

These were judged by arithmetic, and not measured.

| design | why not |
| --- | --- |
| No memory at all, since the nonce is used up | That answers for a body, but not for an id in a block, a request or a lookup. |
| A filter for each segment | An hour is 2,700 segments, and a new id would ask each. |
| Fates in the file, so that a start skips the ledger | Every fork and reset would have to correct those files, in step with the ledger's own. |

## What went wrong

- Cold entries first expired unread. The store's model, run with one entry in a segment, then showed a needless gap in 2 of 3,000 seeds: a snapshot listed one again, and the pool no longer knew that it had delivered it. The last 131,072 are now read before their files go.
- Finding an id by its first half alone saved a read, but a test rightly demands the whole id. The newest entries now keep four more bytes.

# Records and blocks at tens of thousands a second

## The problem

With [the records](records.md), a node whose wallets pay got [a sixth dearer](capacity-benchmark.md) on its deciding thread. A profile at 8,000 a second gave them 10 µs of each payment, nearly all in cache misses.
Over half was one `std::set` of all unsettled records. Each pool entry and each account of a block searched it. Each of a record's three versions also went to the log's thread alone, with its own allocations and lock.

## The records

These are the records' own functions in `perf`, on a busy machine, for `larkspur-lab capacity wallets --one-at-a-time`. Each is one run.

| design | payments a second | µs for each |
| --- | --- | --- |
| One tree, and a batch for each version | 8,000 | 9.9 |
| A tree for each sender in a [`FlatTable`](../src/tx/flat_table.hpp); one buffer for all versions of a turn | 8,000 | 5.6 |
| The same | 20,000 | 4.2 |
| **Two lists, by sender and by spend** | 20,000 | **3.0** |

A busy payer's tree still missed the cache at each level. Joining or leaving a list only writes to its neighbours, and nothing waits for a write.
The floor is about 0.5 µs: some twenty cache lines at 20 ns each, if all their misses overlapped.

Blocks and groups of submissions prefetch their records. None of the rows has that gain: g++ took the call for one with no effect, and dropped it, which showed only later.
The launch and the retirement of a payment are not prefetched, and are the next step.

Boost 1.81's tables can't be told of a lookup beforehand, so `FlatTable` is our own. The ledger's accounts use it too, at 60 to 77 bytes each.

A save that only asked for a later write failed two tests of the outbox, which expect the sync to begin at once. So the first save of a turn is written at once, and the others share the next batch.

## Blocks

The ledger took one piece of 256 ids or accounts in each turn of the loop. Two seconds at 100,000 payments a second are 1,900 pieces, so a loop whose turns take over a millisecond could never keep up.
Pieces now get as much time as all else took since the last ones, up to 20 ms. That rate was not run.

A slow block matters sooner than that. At 30,000 a second the busiest payer's cap holds four seconds of its payments, and then it gets `queue-full`.
These are the stages of three blocks of about 60,000 payments at that rate, in ms, with wallets that send batches.

| stage | a home node | the wallets' node |
| --- | --- | --- |
| Parsing, on another thread | 82 to 93 | 57 to 106 |
| Looking up the ids, and the sync | 83 to 111 | 123 to 168 |
| The pieces, with half as much time as all else | 55 to 94 | 522 to 621 |
| The policy's review | 3 to 4 | 64 to 85 |

With twice as much time as all else, the pieces took 245 to 333 ms. But wallets waited three times as long in that one run, on a busier machine, so equal shares were chosen.

## A restart

A start reads every block that the ledger keeps: 4.7 GB after an hour at 10,000 a second. The first guess was that it had to skip the data for undoing blocks, or read on several threads.
But four fifths of the time went on page faults, since the node has `malloc` give back every large buffer at once. A start now keeps its heap until the store is open.

| | measured on | measured | for 36 million payments |
| --- | --- | --- | --- |
| Reading the ledger, with fresh pages | 4 million, from the page cache | 193 to 209 ns each | 7.2 s |
| The same, keeping the heap | | 39 ns | 1.4 s |
| Reading the indexes of own payments | 9 million, without their bodies | 0.4 to 0.6 s | 2 s |
| Their memory | | 103 MiB | 410 MiB |
| Searching them for an id that is not there | | 47 to 74 µs | 250 µs |

The last column is calculated. It leaves out the pool's own work for each id, and a cold disk. The last three rows are for a node whose own wallets send all 10,000.
Guessing the place in each index saved only a quarter of that search, and was taken out again; `06c7bc41` has it. A `queue-full` now skips the search, since an overloaded node made one for each refusal.

## What remains

The index of own payments stays in memory, at 12 bytes a payment for 70 minutes. Leaving its offsets on disk would halve that.

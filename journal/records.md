# One record for each tracked payment

## The problem

A payment's state was pieced together from the pool, its ring of expired ids, the ledger, the outbox and the shops' events. Each forgot at its own time.
`replaced` was decided in six places and taken back in five, and one lookup was corrected five times. [A review](study-wrong-answers.md) traced nine kinds of wrong answer to that.
Each earlier fix had added one more correction. A node also followed only 1,024 keys, since a gap was copied to every stream and each file began with a list of them all.

## The design

A payment is *tracked* if the node acknowledged it, or it pays a followed key. It has one [record](../src/store/records/record.hpp): its body, its witness, and at most one settlement with a height.

- (States have since become [computed](computed-states.md).) `state_of` is a pure function of the record and the minute. The lookup and the events both call it.
- [`Settlements`](../src/store/records/settlements.hpp) alone settles a record. A rollback erases by height.
- The records live in two [logs by key](../src/store/disk/keyed_log.hpp). The outbox's is mirrored. The shops' has a sale's record in one batch with its events.
- Memory holds a record only until it is confirmed. After that it costs 8 bytes of index.

| what went | what took its place |
| --- | --- |
| The outbox's file, its rewrites, and the archive | One mirrored log, which is never rewritten |
| The marks `kByRecord` and `kForked`, and the search for a fork that a crash hid | One note of the fork's height, synced before the new branch |
| The ledger's spared strays, `unrecorded_` and `kMostGenerationsForOwn` | The record's own settlement |
| Checkpoints of every followed payment in each file of events | An index at each file's end |

The ledger's `lost_` stays. It names entries that a crash took from the pool before they had records, which may be sales.

## Our own logs, or SQLite

SQLite promised one transaction in place of any reconciling, and an index that needs no memory. `bench/store_records_bench.cpp` ran both on the same `Folder`; `9ced637c` has the SQLite side.
The load is 200 s at 10,000 own payments a second, of which a tenth are sales to a million followed keys. Each design ran three times, on a machine that was busy with other tests, so times are rough.

| | our logs | SQLite 3.40, with a write-ahead log |
| --- | --- | --- |
| Bytes written for a payment | **1,160**, both copies included | 9,690 |
| A commit of 500 payments, at the median | **6 to 9 ms** | 11 to 14 ms |
| The same at p99 | **19 to 22 ms** | 210 to 220 ms, at each checkpoint |
| One wallet's wait, at the median | 1.1 to 4.7 ms | 0.8 to 4.9 ms |
| Payments a second, in batches of 1,000 | **75,000 to 99,000** | 49,000 to 61,000 |
| CPU for a payment, on all threads, with the benchmark's own | **29 to 34 µs** | 37 to 38 µs |
| Disk | 1,640 MiB | **900 MiB** |
| Memory | 319 MiB | **169 MiB** |
| A restart | 2.3 to 3.3 s | **0.4 to 0.7 s** |
| A lookup of an old payment | 27 to 39 µs | **11 to 17 µs** |
| 300 power cuts | no loss | no loss |
| 300 flipped bits in an acknowledged body | **no loss** | 300 losses, all in silence |
| Lines for the storage alone | about 650 | about 200, with no deletion, checksums or second connection |

The logs stay. Wallets wait for SQLite's checkpoints, it writes eight times as much, and it takes damage to its log for that log's end. Its index is random, so its writes grow with the table, and it was spared all deletion.
Nor would one transaction have ended the reconciling, since the ledger and the pool have files of their own.

The logs' first restart took 12 s, since it searched every file for each of the million keys. Each file's index now lists what it pins and unpins.

Hours were not run. From the formats' sizes, a node that takes all 10,000 a second itself holds 21 GB of own payments and 340 MB of their index. Its 1,000 sales a second take 12 GB and 430 MB more.
If that memory matters, the indexes can be searched on disk, where they already lie in order.

## What was tried, and wrong guesses

- **Making the new branch wait until both logs had erased their settlements.** It needs no note of the fork. But a stalled disk of events would then hold up the chain's blocks, so only the outbox's log is waited for.
- **A synced mark after each batch, in place of a second copy.** It tells damage from a torn write, but a wallet would wait for two syncs in a row. Two copies are synced at once, and damage to one costs nothing.
- **Sending a reopened payment again until it has a witness.** That names its sender to all its peers. The pool offers it anyway, so only a lookup asks who holds it, from the tallies. Nothing polls, which is what sank [the first cure](bugs/seen-with-no-peer.md).
- **Clearing the witness for good when a payment is set aside.** Peers may drop it then. But they now take it again when its funds return, and a node with no peer at that moment never said `seen` again. So the witness only does not count meanwhile.
- **Keeping old confirmations through a reset of the ledger.** The lookup then said `confirmed`, and the example shop shipped. The events still say nothing more of them, and the lookup says `404`.
  [The store's model](../tests/model/README.md) then showed that "old" rested on one clock. A payment that has not expired is now always taken back.
- **Deleting a record by the wall clock and the running time alone.** The pool may still hide the entry, and bring it back with no record. So a record stays for as long as that can happen.
- **Ending the note of a fork with no hurry.** The model kept it alive through three crashes, until the ledger had forgotten the new branch's first block. The start then erased a confirmation that nothing could restore, and called a paid sale `replaced`: once in 100,000 seeds. A start now ends the note on disk, and the ledger keeps its blocks until then.
- **Dropping a file's copy once its payments were in the pool.** The model cut the power between the two writes, so that only the copy had a payment. Such a copy now stays.

## What remains

- **A full disk can cause a needless `missed-payments`.** The pool must delete to make room, before the events can be written. Then no byte on the disk says whom those payments paid, so no design can tell a shop less than "maybe you".
  The same holds for a block that comes after its payments have expired and the node has restarted.
  A crash alone no longer causes one, since the events note how far they have read the pool. And each gap notes its ids, so a restart repeats none.
- **A payment with no record** has only the pool's two bits of fate. No later block turns it from `expired` to `replaced`. Where a fork or a restart may have cost its fate, the answer is `404`.

# Quick steps

This follows [the engine at size](engine-at-size.md). All runs had four cores of a virtual Xeon whose other cores were overloaded, so times are upper bounds.

## The problem

At 100,000 payments a second a block took 3 s or more of its 1 s. That is 30 µs a payment, but `capacity` counts the lab's JSON and a node that has no time to spare.
So we wrote `bench/node_steps.py`, whose node does nothing else. There a step took 9 µs a payment. The rest was waiting for cores, and for the deciding thread, which gives a step half its time.

## The roofline

A payment of 300 bytes brings 1.9 accounts, and is 830 bytes of JSON. These are µs by the clock for each, in a step of 60,000. The floors are estimates.

| part | now | floor | what sets the floor |
| --- | --- | --- | --- |
| The socket | 0.45 | 0.2 | Two copies |
| Hex, ids and accounts | 0.6 | 0.3 | 0.5 µs of BLAKE2b and 0.5 of text, on four cores |
| Sorting the accounts, and checking the spends | 0.3 | 0.1 | |
| Finding them in the pool | 0.12 | 0.1 | Two misses, overlapped |
| Building the batch, and copying it for RocksDB | 0.75 | 0.3 | |
| RocksDB's write | 1.7 to 2.5 | 1.5 | 2.9 rows in a skip list, by one thread, and the sync |
| Playback | 0.95 | 0.6 | Six misses, overlapped |

## Results

`bench/node_steps.py`, in turns with `c800241b`. The first four rows ran three times, and the others once. No payment is drawn twice.

| µs for each payment | by the clock, before | now | on the event loop, before | now |
| --- | --- | --- | --- | --- |
| A step | 9.0, 8.9, 8.7 | 6.3, 6.0, 6.2 | 1.6 | 1.1 |
| A peer brings it | 9.6, 9.6, 9.3 | **12.1, 11.7, 12.3** | 4.5 | 3.9 |
| `/v1/pool` | 2.5, 2.2, 2.6 | 2.3, 2.5, 2.5 | 1.6 | 0.6 |
| `/v1/pool/changes` | 3.2, 3.0, 3.0 | 1.8, 1.8, 2.0 | 2.2 | 1.0 |
| A step whose payments the pool lacks | 16.9 | 11.5 | 4.1 | 2.7 |
| A step in which half are sales | 13.1 | 8.6 | 1.7 | 1.2 |
| A watch's events | 8.5 | 8.4 | 2.9 | **3.5** |
| A draft | 6.7 | 4.7 | 4.5 | 2.7 |
| A maker's step | 9.7 | 8.0 | 3.4 | 2.4 |

The peak of memory rose from 370 to 404 MiB, since buffers are kept. One peer's burst took longer because of the links' paced passes, which have been mended since.
A step of 100 payments takes 4 ms, and their draft 2.6. Most of both is a sync.

## What each change gained

The parts were timed by prints, and the threads by `perf`.

| change | gain, for each payment |
| --- | --- |
| [Plain lists](../src/node/api/plain_lists.hpp) are read from the text, on all cores | The parser's CPU went from about 6 µs to 2.3, and its time is 0.9 |
| [Large buffers](../src/program/spare_text.hpp) are used again | The socket went from 2.3 µs with huge pages to 0.45. The pool's readers got most of their gain |
| Accounts and payers are on huge pages and are prefetched whole, and the writer frees the block | 0.5 µs of playback, and 0.6 of admission |
| Sales are written by rising key | The write of a step with sales went from 5.0 µs to 2.8 |
| A maker's marks are in a hash table | About 2 µs of a draft, and 1 of a step |

## Wrong guesses, and what lost

- **We expected a redesign of the commit.** The largest cost was fresh pages: 5 µs a payment, over all threads.
- **Huge pages for the buffers made it worse.** A fresh one takes 0.15 ns a byte to fill, against 0.45 for small pages and 0.1 for old ones. But this host takes free huge pages back, and then one takes 2.1.
- **A heap that never shrinks** took a step from 0.4 s or more to 0.36 in `capacity`, and cost 110 MiB. We tried that through glibc's tunables, with no code.
- **Eight shards for every table of accounts** would stop the readers of a large ledger at each growth. Only one whose size is known gets them.
- Not built: parsing while the body arrives, which might save 0.5 µs and the body's memory. Nor ingesting the spends as a file, which would save about 0.6, but the commits' stamps could not show that such a file was lost.

## Bytes written

`capacity alone --skew 0.6`, for 50 s at 30,000 a second, or 40 s at 10,000 with 20 million accounts. They are counted for each thread, once.

| bytes for each payment | the pool | RocksDB's log | flushes | compaction | all |
| --- | --- | --- | --- | --- | --- |
| A million accounts, once a final block kept no keys | 370 | 202 | 224 | 317 | 1,114 |
| With blob files, and twice as many files before a compaction | 369 | 210 | 231 | 134 | 947 |
| 20 million, `c800241b` | 351 | 275 | 253 | 2,388 | 3,269 |
| 20 million, now | 364 | 222 | 258 | 1,132 | 1,978 |

Each flush of the blocks' family has the head and the stamp, so it spans all keys, and each compaction copied every block again. Blob files end that. Erased bodies then stay until their file's ids go, unless a step finds no room.

**The 1,000 bytes are shown only for the first minutes.** The spends' keys are random, so their compaction grows with what is kept. Over 12 minutes at 4,000 a second it was 964 in all, and an hour was not run.
A family for each ten minutes, dropped whole, would end that and the sweep too. It needs a new format, and was not built. A chain whose newest block is not yet final also writes about 120 bytes more.

## A start

With 2.25 million payments and a million accounts, a start went from 2.5 and 2.1 s to 1.5 and 1.3. Most of that is sizing the table of accounts once.
The blocks' ids are now matched on all cores, and a block that has expired whole is not read. By `perf`, the index takes 75 ns for each entry on one thread, and the ids 60 ns on any.
For an hour at 10,000 a second that makes 3.3 s on four cores, beside the disk's time for 2.7 GB. **That size was not run.**

## Memory

What grows is the pool's index, by 12 to 18 bytes for each payment until that has expired. `capacity alone --rate 4000 --life 6` shows it level off: every two minutes the node had 188, 210, 214, 229, 231, 230, 238, 229, 229, 237 and 238 MiB.
An earlier run of 13 minutes ended at 240 MiB, and still seemed to rise. The spends' filters and indexes go on growing for 80 minutes, by about 2 bytes each. A life of an hour was not run.

## Accounts that blocks have named

On twenty machines with 20 million accounts, a public node made 1.7 reads for each payment, and its readers took most of its CPU. A fetch read the disk even for an account in memory, so that its time would show nothing of stems.

| option | outcome |
| --- | --- |
| Keep the whole ledger in memory if it fits | A start would take 9 s more for 20 million, and 200 million gain nothing. [Built later](accounts-in-memory.md). |
| One read for the copies of a fluffed payment | It saves 0.7 at most. Not built. |
| **Skip the read for what steps have lately named** | Blocks are public, and only steps change that table. It may take an eighth of the memory. |

`capacity alone --rate 15000 --seconds 55 --accounts 1200000 --skew 0.6 --seed 77005` ran once for each. By its last seconds a payment took 0.29 reads, and they were still falling.
Over the whole run, which begins with nothing named, the other threads went from 57 µs to 48, and the deciding thread from 12.5 to 13.8.
A payer that no block has named since the start or the last snapshot still costs a read for each copy. So evenly drawn payers of 200 million gain little.

## Lookups

A lookup of a confirmed payment read its spend from the disk, on the event loop. Between steps the pool knows as much, so it now answers. A sale that the pool lacks is read on the events' thread, and that counts unless a step has come meanwhile.
The loop still reads during a step, for a replaced payment, and for the account of a large ledger's payer.

## What the model found

| seed | cause | cure |
| --- | --- | --- |
| 141000041 | A fast clock and one wild block agreed on a minute, which outlasted the ledger. | An overruled clock vouches for nothing, and a lost block refuses no date for good. |
| 241000019 | An open file with no payments was never closed. | Any open file that is over is closed. |
| 500000363 | A start took failed payments for confirmed ones, and gave `late-key`. | They don't count. |
| 573000357 | 735 blocks aged with one step, which then did not fit. | Forgetting may use the reserve. |
| 572003283 | A spent nonce got `ledger-behind`, since its rival in the pool might expire. | The account is asked first. |
| 555002933 | A snapshot brought back skipped blocks and changed no account, so the pool kept a replaced entry as `seen`. | After a gap, a snapshot has all the pool's senders reviewed. |
| 55002253, 652000770 | A block comes hours late and is soon forgotten, while the pool holds a payment that it replaced. That is then never called `final`. | [Such a block is kept](many-seeds.md#a-replaced-payment-that-was-never-final). |

The outbox still grows while `final` stands still, since a verdict is promised until an hour after that. Keeping verdicts without their bodies would make it grow about ten times as slowly, and was not built.

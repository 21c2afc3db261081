# The ledger's engine

## The problem

Every account was in memory: 50 million took 3.2 GiB and 48 s to start, and a nation has about 200 million. A block, a fork and a snapshot were also several writes to
several files, and many wrong answers came from a crash between two of them.

## The options

A study of `96436352` timed three engines with 20 million accounts, a synced block every 2 s and 10,000 payments a second. Payers followed Zipf's law. Its runs lasted 12 to 30 s on a busy disk.

| store | CPU for a payment, µs | median block, s | bytes written for a payment | private memory, GiB |
| --- | --- | --- | --- | --- |
| All in memory, over a log | 28–31 | 0.06 | 500 | 1.5 |
| LMDB, with a cold cache | 142 | 3.1 | 9,100 | 0.2–0.4 |
| SQLite, with a cold cache | 208 | 3.3 | 15,600 | 0.1 |
| RocksDB, with undo data and wallets' payments | 106–133 | 0.5–0.7 | 780 | 0.2–0.4 |
| **RocksDB, with neither** | 75–152 | 0.2 | 770 | 0.2–0.4 |

The B-trees rewrite a page for each account, and can't keep up with the blocks. Undo data doubles the reads, since each payee's old account must be fetched, so a fork now brings its accounts.
Wallets that sync in the engine queue behind each block, 121–189 ms at p99 against 3–10, so the outbox stays outside. Over half of the CPU is the bare reads, which a table of our own would pay too.

## Damage

RocksDB does not notice all damage. `tests/store/engine_test.cpp` harms each file in turn.

| harm | RocksDB alone | what we added |
| --- | --- | --- |
| A flipped bit in the log | By default it takes that for the log's end, and lost batches in 100 of the study's 100 trials. | `kTolerateCorruptedTailRecords` |
| A log that is cut short | It passes in every mode. | The file `COMMITS` counts the commits, at one more sync for each. |
| A manifest that is cut short | It forgets the files that the lost part named. A later log still applies, so the count is right and rows are missing. | Each commit stamps every column family, and erases the last stamp. A family's first commit leaves a row for good. |
| A backup that is unpacked over it | It opens the old manifest, and deletes the newer files. | Each run leaves its first commit's number in the name of an empty file, which no backup overwrites. |

We guessed that the count would be enough, and the test showed the manifest's case at its first run. We then guessed that the stamps would be, and it showed that losing *all* earlier commits leaves no old stamp.

## The tables

[ledger_rows.hpp](../src/store/ledger/ledger_rows.hpp) has them. Four choices differ from the study's sketch.

- **A block's rows count only while the branch names its serial.** A snapshot brings 80 minutes of blocks, which is 14 GB at 10,000 a second, so they can't wait in memory for one batch. They are written ahead, and the last commit only names them.
  A fork, an old block and a snapshot that was given up then all leave the same kind of garbage, which one sweep erases.
- **The accounts are a column family that a snapshot replaces.** Its files are written beside the database and moved in, so 20 million take 30 MiB of memory.
- **Sales and events stay in their own log.** Instead a step commits the bodies that pay a followed key, or that the pool lacks on disk. They stay until the pool and both logs have synced what the block brought, and a start plays them again.
  So a crash costs no sale, and the gap `missed-payments` is gone. But a record still keeps its verdict, and a start must compare it with the branch. [One commit for the events too](one-commit.md) has since replaced this.
- **A ledger of up to a million accounts is all in memory,** so small networks pay no read at all.

There is no undo data, so nobody knows the accounts *at* a fork. We first meant to roll back and then go forward, as before. Now the new accounts and spends show first, and a payment that the new branch confirms is set aside until its block's piece comes.

## Reads that show nothing

If a cached payer were answered sooner, a peer could time a payment of that key, and learn whether its stem had passed. So each payment that the pool lacks is read from the disk, cached or not, with no block cache and with `O_DIRECT`. So is a question about an account.
That costs a read for each copy that arrives before the first is admitted. The disk's own cache is beyond our reach, and nobody has tried to time a real node. A test stalls the disk, and sees a cached payer wait.
A link has one fetch under way at a time, and inbound links share eight readers of their own. So keys with no money slow their sender, whose bodies also count as waste.

## The spares

Format 5 wrote the pool, the ledger and the events twice, while the disk had room. That doubled the writes, and a short disk dropped the spares just when a file might need one.
Peers refill a pool and the chain refills a ledger. Only followed keys can't be had again, so they alone have a second copy, in `events-0000000000`. It has that name so that deleting the numbered files of events still makes a node forget its keys.

## What we met

- Debian builds RocksDB with its assertions on. One of them stopped our first key that was shorter than the filter's prefix. They also slow it by an amount that we did not measure.
- Loading the shared library adds about 9 MiB of shared pages to a node. An open database adds 2 MiB of its own, three threads and a dozen descriptors, and opens in about 30 ms.
- Left alone, a table's memory fills to its limit however light the traffic. So the engine flushes after 32 commits.
- We aged a block by its own date, and then by that of any later one. The store's model showed that one block dated hours back then made a shallow fork need a snapshot. Now the block before it must be old too, or the node must have had it that long.

## What it carries

A script, since replaced by `capacity alone`, ran 20 million accounts, for 30 s, once at each rate. The node, the node that took the wallets' payments, and the script shared three cores of a busy machine.
The snapshot took about 30 s, 1.1 GiB of disk and 36 MiB of memory. [Another page](engine-at-size.md) has 200 million.

| payments a second | refused by the wallets' node | late | p99 to the pool, s | median step, s | most memory, MiB | answers after a kill, s |
| --- | --- | --- | --- | --- | --- | --- |
| 5,000 | 0 | 0 | 0.12 | 0.28 | 174 | 2.3 |
| 10,000 | 832 of 300,000 | 0 | 0.32 | 0.59 | 289 | 1.7 |

A node with a thousand accounts has 25 MiB resident, 11 threads and 33 descriptors. It had 12, 8 and 22. It restarts in 0.1 s, and did in 0.03 s.

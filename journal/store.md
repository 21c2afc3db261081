# The store

## The problem

Three promises rest on the disk: an acknowledgement follows the sync, a `seq` never changes its meaning, and
an id is delivered once across restarts. They must hold through power loss and on a disk that fails. A home
node has 32 MiB of memory for 480,000 transactions (144 MB of bodies), and a testnet puts hundreds of nodes
on one disk.

## What was built

| file | what it is |
| --- | --- |
| `lock`, `format` | held with `flock`; the layout's version and the network |
| `pool-segment-N` | up to 4 MiB of deliveries, from position N. Appended to, then deleted whole. |
| `pool-manifest` | which segments exist, how long the closed ones are, and `expired_through`. Replaced whole. |
| `outbox` | saves, retirements and first hops. Rewritten when three quarters and 1 MiB of it are dead. |

The last three are one kind of file, `RecordFile`, so there is one recovery routine to get right.

**Own files, not a database.** The project's design notes measured the bytes written for a 300-byte record:
415 for plain segments, 770 for RocksDB, 4,700 for SQLite and 9,500 for LMDB. We did not repeat that. A record
here takes 320. The notes suggest SQLite for the outbox, but once `RecordFile` existed the outbox was 140 lines,
and SQLite takes a damaged frame in its WAL for the end of the log, which is the mistake described next.

**A torn tail is not damage.** The usual recovery, cutting the log at its first bad record, turns one flipped
bit into reused `seq`s, second deliveries and forgotten payments, all in silence. So a file must know how much of
it was synced. Three ways were considered, and only the last was built:

- A second sync, of a watermark, before anything is shown: exact, and it doubles every acknowledgement's wait.
- Looking for good records after the bad one: blind to truncation, and a power loss may leave just that.
- A watermark in the file's own header, written after each sync and made durable by the next. It costs a page
  written for each sync, and no sync.

What remains: if power fails *and* the last synced batch is damaged too, that batch looks like a torn tail. [A second copy now makes up for it](bugs/lost-last-batch.md), and [a damaged outbox](bugs/damaged-outbox.md) no longer stops the start.

**A disk error is final.** After a failed `fdatasync` Linux may mark the pages clean and report the next one as
good. So nothing is retried, and recovery *rewrites* whatever lies past the watermark before it syncs and shows
it. The node refuses wallets with `disk-failed` and stops. On damage it won't start, and says which file to
remove and what that costs. It could refill its pool unasked, but a shop's cursor would then point at the
wrong payments. A damaged pool [is now mended](bugs/damaged-pool-stops-the-start.md), with no cursor moved.

**Two threads.** The outbox syncs at once, and saves that arrive meanwhile share the next sync. The pool syncs
when somebody needs it (below), and not at all without news. The event loop never writes. It reads only bodies that are
older than its cache, and [takes no more from peers](bugs/stalled-disk-freezes-the-node.md) while 32 MiB are unsynced.

**The index** is 34 bytes a position (fingerprint, offset, size, expiry, fate, and keyed tags of the spend, the
payee and a rival's payee) and two tables of five-byte slots, 66 to 86% full. A table that doubles would, at 480,000 entries, have
just under a million slots; ours are 64 shards that each grow by a third. The one-byte payee tag lets a shop's
filter skip 255 of 256 other records without touching the disk.

## When to sync

At first the pool synced every 50 ms whenever there was news, because a reader may wait only 100 ms. But nearly no
node has a reader, and peers give back whatever a crash loses. So a home user's flash was written 20 times a second
for nobody, and 420 nodes on one disk stalled it, outboxes included. Now:

| who waits | the pool syncs |
| --- | --- |
| nobody | 1 to 2 s after the news, at random so that nodes don't fall into step, or at 256 KiB |
| a live stream | at once, at most every 50 ms |
| a page that would miss an entry over 50 ms old | at once, and the page waits for it |
| a question about an unsynced entry, or its submission | at once, and the answer waits for it |

A page does not wait for younger entries, or a client that reads until a page is empty would never finish.

`larkspur-lab testnet scenarios/small.toml --set network.public=60 --set network.home=360` with the woven design,
one run each, back to back. The testnet reads every pool twice a second, so each node still syncs that often.
Simulations kept the 32 cores busy: the load average was 75 before the first run and 336 after the second.

| | acknowledged, of 11,982 | in: p50; p99; max | at 99% of nodes: p99 | promises |
| --- | --- | --- | --- | --- |
| every 50 ms | 674 | 0.077; 2.15; 2.53 s | 14.9 s | three kinds broken |
| on demand | 11,982 | 0.013; 0.23; 0.51 s | 2.2 s | none broken |

An earlier run after the change, with the textbook's quick timers and every core busy, refused nothing either, but had
216 payments late and 11 answered after more than a second.

**A slow sync is `queue-full`.** It used to be `disk-failed`, which tells a wallet to give the node up and an
operator to buy a disk. That code now means that the disk has reported an error, or finished nothing for 20 s with 32 MiB waiting.

**The outbox starts at most one sync in 2 ms.** A fast disk made its groups tiny. In `acknowledge_3000_a_second`
(two runs each, load about 65) syncs fell from 17,476 and 13,401 to 4,559 and 4,416, and CPU from 2.95 and 2.44 s to
1.91 and 1.99 s. The median wait rose from 1.0 and 1.5 ms to 2.0 and 2.1 ms, and p99 did not rise. A lone payment waits no longer.

**Measured and not built: growing the outbox ahead of its records.** A sync of a file that has grown must write its
inode too. Appending 320 bytes and syncing, 300 times, twice over, took at the median 0.84 and 0.99 ms on a growing
file, 0.86 and 0.28 ms after `fallocate`, and 0.20 and 0.28 ms over written zeros; p99 was 7 to 9 ms for all. It would save under
a millisecond of an allowed 50, and write every byte twice. This ext4 has no journal, so one that has may gain more.

## Figures

`make bench`, before the changes just above, one run on a shared 32-core virtual machine with ext4, holding 480,000 transactions of 300 bytes.

| | |
| --- | --- |
| `append`: the caller's time; CPU with the writer's | 1.2 µs; 2.1 µs |
| `find` by short id: present; absent | 59 ns; 35 ns |
| `read` | 8 ns an entry |
| `body`: cached; among the last 50,000; anywhere | 26 ns; 1.2 µs; 3.1 µs |
| one payee's 1,875 entries out of the whole pool | 2.9 ms |
| expiring a minute's 24,000 entries, the longest of 20 | 11 ms |
| a restart, checking every record | 0.70 s |
| save to acknowledgement at 3,000 tx/s, the pool busy too: p50; p99; max | 0.38; 0.79; 15 ms |
| private memory: filled; after 20 more minutes of turnover | 26.1; 28.2 MiB |

This disk syncs in well under a millisecond. On a slower one an acknowledgement takes up to two syncs, and four
when it meets a rewrite of the outbox.

A real home node that had caught up on 480,000 transactions had 25.4 MiB of private memory in all
(`RssAnon`), and 25.2 MiB after a restart.

**A wrong guess:** the arithmetic said 22 MiB, and `mallinfo2` agreed (22.1, and 23.4 after turnover). The rest
is holes in the allocator's heap; `malloc_trim` won back only 0.8 and 1.6 MiB, so it isn't called.

## The tests can fail

`tests/store` runs on a disk in memory that tears unsynced writes, reorders changes of names and forgets what it
failed to sync. Each of these was planted in turn.

| planted | caught by |
| --- | --- |
| acknowledge without a sync | four `Outbox` tests |
| no sync of the folder after a rename | both `PoolCrash` tests, `PoolModel`, and the outbox's power loss |
| delete segments before the manifest is durable | both `PoolCrash` tests |
| trust the page cache after a failed sync | `WhatIsShownAfterAFailedSyncAndARestartSurvivesPowerLoss` |
| take any bad record for a torn tail | two `PoolDamage` tests, and the outbox's |

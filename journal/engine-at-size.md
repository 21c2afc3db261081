# The engine at size

This follows [the choice of the engine](engine.md). Every run but [two](#on-a-machine-of-its-own) shared a machine that had three to six times as much work as cores, and each was made once. So the times are upper bounds, and small differences mean nothing.

## A slow start

A node once took over 30 s to restart after a block of 180,000 payments. A start puts back the last step's bodies that the pool lacks, and it checked their signatures one at a time.

| option | outcome |
| --- | --- |
| Trust the chain, and check none | A peer that is served a forgery disconnects us. |
| Put them back after the start | Lookups would have to wait for that, so nothing is gained. |
| **Check before the commit, and store the verdict** | The start checks none. The checks also leave the deciding thread, and use every core. |

A snapshot's bodies can fill a disk, so they are not checked ahead. After a kill in the middle of one, the pool gets only some of them. All stay confirmed.

A start also matched each of the blocks' ids with a row of the pool's index files, at about 0.35 µs each. An index now names the newest block of its time, and its confirmations hold while that block stands.
An id then costs one look in a table. The gain was not timed at size. A start still takes time for each payment of the last 80 minutes.

## A step

A step of 60,000 payments and 112,000 accounts is 50 MB of JSON. These are milliseconds of processor time, from `perf` on `capacity alone --rate 20000 --block-every 3`. The floors are estimates.

| part | before | now | floor | what sets the floor |
| --- | --- | --- | --- | --- |
| The socket | 45 | 50 | 15 | One copy. The rest is page faults. |
| Parsing | 200 | 170 | 70 | Hex, and a hash for each id |
| The commit | 360 | 265 | 150 | 172,000 rows in memory, and 15 MB of log |
| The median step by the clock, with the lab's JSON and the pool's part | 1,420 | 760 | | |

So a step still takes about twice its floor, and its parts run one after another. Parsing while the body arrives was not tried.

We guessed that JSON was the main cost, and it was RocksDB's memtable. A test program wrote 100,000 sorted rows at a time:

| memtable | hint | ms to write | ms in the background |
| --- | --- | --- | --- |
| 32 MiB | for each batch, as we had it. It seems to do nothing for a lone writer. | 291 | 33 |
| 32 MiB | for each prefix | 167 | 34 |
| 32 MiB | the same, and no counters | 144 | 36 |
| 12 MiB | the same | 103 | 81 |
| 4 MiB | the same | 73 | 83 |

We took 8 MiB. `capacity wallets --rate 10000 --seconds 24 --block-every 6` then compared three versions:

| | median step, s | public node, MiB | home node, MiB |
| --- | --- | --- | --- |
| `96436352`, whose blocks have only ids | 0.50 | 211 | 142 |
| Before | 1.83 | 400 | 311 |
| Now | 1.14 | 315 | 249 |

A list's items first shared one arena, which Boost doubles at each overflow even after a release. A block of large transactions then ran out of memory.
Of the rest, 50 MB is the step's text and 27 MB its transactions. A body goes into the ledger only if the pool does not have it on disk, so a healthy node writes it once.

## The refusals at 30,000 a second

The busiest of a million payers makes 1.3% of the payments, which fills its cap of 512 KiB in 4.4 s. A payment is unsettled for up to 2 s until the next block, and while the nodes take that.
Since `96436352` the lab's chain also waits 2 s, so that blocks don't stand in for the relay. That leaves 0.4 s for a step, where there were 2.4. That could explain the 0.2% that `22482638` refused.

It does not explain [the 21 to 32% at `31cfc84d`](results.md), which hit 136,000 to 189,000 payers. With `--confirm-after 1`, two runs still refused 23 and 10%, among 143,000 and 66,000 payers. The third, for which the host was least busy, refused none.
So these look like the window's refusals, on a machine at its limit. `96436352` refused 4 to 10% in turns with them. A step to 20,000 a second was taken whole three times.

We suspected the slow start, and ran `6df37b0b` in turns with a copy that lacks it. The host was quiet this time, so its part on a busy one is still unknown. Nothing was late, and each run refused only one payer, which fits that payer's cap.

| | refused, on seeds 94401 to 94403 | p99 of an answer, s |
| --- | --- | --- |
| With the slow start | 0.101, 0.121 and 0.104% | 0.35 to 0.38 |
| Without | 0.106, 0.097 and 0.103% | 0.17 to 0.20 |

## 200 million accounts

`capacity alone --rate 10000 --accounts 200000000 --cold --restart` was started three times on the shared machine, and none came to its end. [Two later runs](#on-a-machine-of-its-own) had a machine of their own.

| run | machine's load, on 32 cores | loading, s | carried the load for | most resident memory, MiB | disk, GiB |
| --- | --- | --- | --- | --- | --- |
| Before the changes above | 60 to 120 | 245 | 17 minutes | 726 | 16.6 |
| After them | 130 to 150 | 290 | 1 minute | 294 | 10.9 |
| The same, on three cores | 120 to 165 | 345 | 4 minutes | 446 | 12.0 |

Loading takes 37 MiB, and one core for parsing. The node needs about 1.25 cores at that rate. No cgroup held it, and the runs ended before they reported the kernel's cache.

**The third run found a bug that lost the ledger.** RocksDB declines a flush with `TryAgain` while it is behind with its own, and the engine took every unknown status for damage. The first two ended in the same way, but their logs were not kept.
The first had also slowed in its last minute. All its load came by one inbound link, so it had only the strangers' four readers. There are now eight, whose gain was not measured.

With that bug cured, 20 million accounts carried 10,000 a second for two minutes, and none was late. The node had 350 MiB, and the kernel cached up to 337 more. It answered 1.8 s after a kill, with nothing cached.

### On a machine of its own

**The question:** with nothing else running, and held to 2 GiB with the kernel's cache, does a node load 200 million accounts in five minutes, carry 10,000 payments a second for half an hour with none late, and answer within 10 s of a kill?
The shared machine can't say, since the run must not have CI beside it. One machine with 8 cores, 32 GiB of memory and 32 GiB of disk is the least that holds the node and the lab.
The disk should do: 11 GiB of accounts, 6.7 of payments, 2.8 of blocks and 1.1 kept free make 22 GiB.

**One run of two kept every promise, but it lasted 27 minutes and not 30.** The first failed, and the second was cut to the time that was left.
Both ran `capacity alone --rate 10000 --accounts 200000000 --restart` at `51ed6154`, on 8 virtual EPYC cores with `avx512ifma`, and 24 GiB of free disk. A wrapper, given as `--program`, put the node in a memory cgroup of 2 GiB with no swap. Payments kept their usual life of 50 minutes.

| | seed 91501, `--seconds 1800` | seed 91502, `--seconds 1620` |
| --- | --- | --- |
| Loading, s | 141 | 158 |
| The load | **Fell behind after 8 minutes**, and the lab gave up after 10 | All 16.2 million confirmed. None late, missing or wrong |
| To the pool, p50 / p99 / max, s | No result | 0.00 / 0.03 / 0.13 |
| A step, the same | At most 0.75 | 0.27 / 0.34 / 0.41 |
| Most resident memory, MiB | 556, a minute before the end | 792. The kernel's cache filled the rest of the 2 GiB |
| Disk at the end, GiB | 14.3 | 19.9 |
| The answer after a kill, s | 2.0, with nothing cached | 4.2, and 3.8 in a later start with nothing cached |
| Cores that the host took away, in the worst minute | 3.5 | 0.5 |

These are some minutes of the second run. Threads are in percent of a core. Steps were timed from outside, by polling the height every 50 ms, so they seem a little longer.

| minute | private MiB | cached MiB | disk, GiB | deciding thread | eight readers | compaction | step, p50 / max, s | read, MB/s | written, MB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 273 | 1,766 | 11.3 | 16 | 48 | 90 | 0.33 / 0.45 | 146 | 112 |
| 2 | 351 | 1,674 | 11.4 | 17 | 56 | 66 | 0.32 / 0.36 | 118 | 83 |
| 5 | 421 | 1,403 | 12.5 | 17 | 56 | 8 | 0.32 / 0.35 | 57 | 22 |
| 10 | 497 | 1,405 | 14.2 | 17 | 56 | 23 | 0.32 / 0.36 | 74 | 38 |
| 15 | 570 | 1,453 | 16.0 | 18 | 59 | 26 | 0.33 / 0.36 | 73 | 38 |
| 20 | 669 | 1,343 | 17.7 | 18 | 56 | 33 | 0.32 / 0.35 | 80 | 44 |
| 26 | 726 | 1,287 | 20.4 | 18 | 62 | 25 | 0.33 / 0.35 | 65 | 31 |

The node took 1.3 cores, and made about 9,700 reads a second, of 0.12 to 0.16 ms each. The host may have cached that disk, so a real one may be slower.
Private memory was still growing by about 15 MiB a minute, and no payment had expired. So the steady state, after 80 minutes, is not shown.
The listening stand-ins were pushed all but 5,816 payments. They replace their links every 100 s, which may be why.

**Why the first run failed.** In its last two minutes the host took away 1.2 and then 3.5 cores, and a read went from 0.15 ms to 0.28 and 0.63. The disk then made only 8,500 and 5,700 reads a second.
Each payment needs a read, and one inbound link has only the strangers' eight readers. So the node was 7 s behind after the first of those minutes, and by the count of reads about 30 s after the second. Those payments were late. It logged no error, and took each step in time.
The lab stopped since the node dropped the pushing peer, just as that link was 120 s old. A stand-in answers no tally, so it changes links after 100 s, but it can't while its writes block. That cause is read from the code and the times, since only the second run logged inbound links.
Nothing was changed between the runs. Eight readers carry 10,000 a second only while a read and its thread's waking take under 0.8 ms. More readers, or a cache that a fetch may use, would each weaken a defence, and were not tried.

**Where a start's time goes.** The last one read 3.1 GB, and took 3.0 s of processor time in the node and 0.8 in the kernel. By `perf`, about a third builds the pool's index from its files, and over a quarter matches the blocks' ids with it.
Both grow with the payments that are kept. From these two runs, the 48 million of a full 80 minutes would take 9 to 12 s. That was not run, and may miss the 10 s.

## Other bounds

- The check of a snapshot's spends took 40 bytes for each sender. Sorted runs now wait in the tables, and memory has 20 MB. Checking a sample would have weakened the promise.
- The engine could open 256 files, which was all of the store's share. It now has 128, and its files are twice as large.
- Erased rows free no room until RocksDB compacts them, so a node whose step did not fit never recovered alone. It now asks for that.
- A start on a full disk could open the tables read-only, but it writes other small files too. A file of 512 KiB keeps room for all of them. On a full tmpfs a node then started three times, and answered. It takes no block until the operator makes room.
- A read error is tried again for 10 s before it counts as damage.
- [The power is cut after every sync](../tests/testnet/engine_power_test.cpp), those of RocksDB's own threads too, and the tables are held to the map. That disk keeps nothing that was unsynced, so it tears no write.

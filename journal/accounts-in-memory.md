# Twenty million accounts in memory

This follows [quick steps](quick-steps.md#accounts-that-blocks-have-named). All runs had six cores of a virtual Xeon that compilers shared, so times by the clock are upper bounds.

## The problem

With 20 million accounts `capacity network --rate 30000` took 8,199 payments a second, and wrote 8,000 bytes for each. On twenty real machines the reads made the hosts take half of the cores away, even at 10,000 a second.
There were two causes. Each copy of a payment cost a read past every cache, unless a recent block had named its payer. And RocksDB rewrote the whole snapshot as soon as it had taken it.

## The options

| option | outcome |
| --- | --- |
| **The whole ledger in the hash table, if it fits in an eighth of the memory** | 77 bytes an account, and no read. We had rejected it for the 9 s that a start would wait, but a start need not wait. |
| A sorted array with a directory | 48 bytes, and filled at the speed of a copy. But a lookup needs two misses in a row, and new keys a second table. Not built. |
| A table that answers for the keys below a scan's frontier | It gains only during the scan's few seconds, and the scan would share a lock with the deciding thread. Not built. |
| Filling the table while the snapshot streams | It would save about 3 s of 13, but the count comes last, so the table must grow all the way. A start needs the scan anyway. Not built. |
| Also holding a fixed share of a ledger that does not fit | Those that blocks have named are the better share, so the memory stays theirs. |
| One read for all copies of a fluffed payment; batched reads | Not built. They would save up to 0.7 of 1.7 reads, and only for a ledger that does not fit. |

What is in memory depends only on steps and on the scan, so it shows nothing of stems.
A load reads one commit's accounts, and then adds the steps that have come meanwhile. A snapshot waits for its load, unless the old table leaves no room for both.

## Results

`capacity alone --rate 15000 --seconds 25 --skew 0.6 --cold --restart`, in turns, on seeds 88101 to 88103. All were in time. The last two columns also have the day's other changes.

| | 20 million at `af0fb78d` | 20 million now | a million now |
| --- | --- | --- | --- |
| Deciding thread, µs a payment | 11.8, 11.6, 11.3 | 7.0, 7.2, 8.6 | 7.6, 7.4, 9.2 |
| Other threads | 71, 70, 74 | 21, 21, 24 | 21, 21, 25 |
| Bytes written | 3,885, 3,867, 3,685 | 797, 797, 797 | 782, 782, 783 |
| Slowest to the pool, s | 0.19, 0.26, 1.71 | 0.07, 0.04, 0.03 | 0.12, 0.03, 0.04 |
| Memory, MiB | 259, 255, 264 | **1,642, 1,644, 1,647** | 247, 245, 244 |
| The snapshot, s | 9.6, 7.0, 13.6 | **15.2, 11.9, 18.7** | 1.1, 1.1, 1.0 |
| The answer after a kill, s | 0.5, 0.5, 1.6 | 0.5, 0.6, 0.5 | 0.8, 1.0, 0.7 |

With no other change than the table and the end of the rewrite, one pair of 40 s went from 15.3 and 75 µs to 8.9 and 22.
In `network --homes 1 --rate 10000 --away 10` with 20 million, nothing was refused or late. The node that was away had everything 1.7 s after its start. Six cores can't run five nodes at 30,000.

**A ledger that does not fit** gains too, mostly from the end of the rewrite. With 20 million, a limit of 4 GiB and `alone --rate 10000 --seconds 25`, the other threads went from 90, 83 and 79 µs to 50, 51 and 52. The bytes went from 5,330 to 725.
That is still over twice a resident ledger's cost. 200 million were not run again.

`store_accounts_bench` loads 20 million in 7.3 to 8.1 s of processor time, and 4.8 to 6.1 s by the clock. About half is RocksDB's iterator. A third is the table and its fresh pages, which one thread at a time fills.
A table for each thread might save a second or two, and was not built.

**The rewrite.** While any view exists, RocksDB gives ingested files a sequence number. Once the view has gone, it compacts the last level only to clear that. No view has the new family, so we now ask for none.
That alone saves 1.15 GB of writes after a snapshot of 20 million, which is about 3,000 of the bytes in the table's first column. We had guessed that the levels' sizes were wrong.

## What the model found

The store's model had three payers, so it had never played a large ledger. It now does, from seed 10^12 on. For that `LazyThreads` gave up Asio's pool, whose thread-local state virtual threads would share.

9 of the first 2,005 seeds failed, in a way that `af0fb78d` could too. A large snapshot tells the policy only of the pool's senders. A node's *first* snapshot showed its accounts after its blocks, so a payer that those brought kept its account of zeros.
Its next payment was refused as `unfunded`. Such a snapshot now shows its accounts first, as every later one did.
A payer that a snapshot confirmed again kept its old account in the same way. After both cures 14,006 fresh seeds passed.
Seeds 1000000070711 (`replaced` turns `unknown`) and 1000400072131 (a needless `late-key`) fail with a small ledger too, and were not traced here.

## Compaction

A test program wrote one family in steps of 20,000 payments, and let RocksDB finish after each. Payers and payees followed Zipf's law with 0.6. These are the bytes that flushes and compactions wrote for each payment, once each.

| options | spends, 12 million payments | 36 million | 20 million accounts, 6 million payments | 18 million | a million accounts, 3 million payments |
| --- | --- | --- | --- | --- | --- |
| Before: 12 flushes go down at once, into 128 MiB, and each level is ten times the last | 275 | 409 | 675 | 782 | 170 |
| LZ4 alone | 221 | | 688 | | 144 |
| Into 512 MiB, and four times | 268 | | 423 | | |
| The same with 20 flushes | 179 | | **262** | | **131** |
| The same with LZ4 | **142** | **252** | 246 | 425 | 113 |
| Universal compaction with LZ4 | 110 | | 421 | | |

The bold ones are what runs. Accounts are not compressed, since that made a load 5 to 23% dearer. Their files now take up to a third more than the accounts, where they took an eighth.
Universal compaction needs room for a second copy of a family, and keeps erased spends for longer.

**The aim of 1,000 bytes.** A relayed payment takes about 790 in a short run. With an hour's spends it takes 985 by these figures, where it took 1,180.
After 80 minutes each spend is also erased, which should add about 200, and was not run. A filter that drops old spends during compaction would end that, but it ignores views.
In `capacity network --homes 1 --rate 10000` the nodes wrote 1,110 to 1,290. Counted by thread, 730 were the relay's. The rest was the outbox: a quarter of the payments were each node's own, and each took about 1,800 bytes.
That is two copies of the body and its notes, and the pages that each sync writes again. So that shape still misses the aim.

## Does the disk level off?

This is calculated for 10,000 payments a second that expire in six minutes.

| what | GB after 30 minutes | levels off after |
| --- | --- | --- |
| The pool | 1.4 | The payments' life |
| A maker's marks | 2.4 | The same. Each has its body in two files until a final block's time ends it, which is the makers' extra. |
| Blocks' ids, spends and changed keys | 2.8 | **80 minutes, whatever the life.** A fork may ask for the keys that long, and a rival may expire later than its payment. |
| 20 million accounts | 1.5 | Some minutes |

So a half-hour run can't show the whole folder level off. A final block's keys are a third of its room, and could go sooner. But they share blob files with its ids, so that would free nothing.

## The busiest payer's first seconds

`capacity network --rate 30000` refuses about 107 payments of one payer, who fills [its first cap](earned-cap.md) in 4.5 s. The lab's first block with payments comes after 4 s, and is then still to be written and taken.
A cap that also grows with a very large balance would end that, and would bound the number of such keys by wealth. We did not build it: it shrinks as a payer spends, so a node that is a block ahead could decline a rival that another counts on.
It would also change a documented limit, which the tests of the promises hold for rich payers too.

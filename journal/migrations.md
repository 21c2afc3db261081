# Old folders are converted once, whole or not at all

## The problem

Format 2 read format 1's files in place, and its store grew a rule for each thing that they lacked. Its tests made old files with the new code.
Folders that the old program really wrote showed two faults. One with over 16 MiB of events did not open, and any other lost the cursors of all keys but its first.
Format 3 replaces the outbox, the archive and the events, and rewrites the ledger's blocks. These depend on each other, so half a conversion is worse than none.

## The options

Only the last was built. The others were judged on paper.

| option | for | against |
| --- | --- | --- |
| Read old files in place | No time and no room | Each reader keeps each old rule for good. That was the problem. |
| Convert file by file, and delete as it goes | Little room | Each step needs its own reasoning about crashes. After a full disk, neither version opens the folder. |
| Build a second folder, and swap the two | Simple | The folder is often a mount point, or the only place that the service may write to. It copies the pool too. |
| Stage the changes inside the folder | A step sees a plain folder, and uses today's writers. A failure leaves the old version's folder. | Room for the new files beside the old |

One byte of `format` commits the staged files. [migrations.hpp](../src/store/migrations/migrations.hpp) has the rules.

## What a payment's record starts with

The first plan copied what the shop had been told, and left the rest to the start. But the ledger is written before the events, so a crash can hide a fork from them.
And the start would hold each own payment of the last 70 minutes in memory until it had judged it. So the step reads the ledger's kept blocks, which overrule the events.

One answer changes on purpose. The old versions guessed `replaced` from a snapshot's accounts. Such a sale is open again, unless the node holds its confirmed rival.

## The figures

Each old program ran the story of `tests/process/old_folders.py` with `scale=30000`, and was killed under load. That is 180,000 sales, 60,000 of them own payments, and 450,000 events.
Both folders were opened three times, side by side on four cores of a busy machine. Times are until the API answers, and memory is the peak.

| written by | size | after | first start | a later start |
| --- | --- | --- | --- | --- |
| `3fb37f5` | 113 MiB | 188 MiB | 5.4 to 6.2 s, 112 MiB | 1.8 s, 73 MiB |
| `185ce3b3` | 137 MiB | 188 MiB | 5.3 to 6.0 s, 112 MiB | 1.7 s, 73 MiB |

All events and the whole pool were as the old program gave them, and so were 6,000 sampled lookups and 600 sampled cursors.
The same held for six copies whose starts were killed 36 times in all, mostly with a power cut by the lab's shim. Twelve of those came just after the commit.

## What is left

- Memory grows with the tracked payments, though not with their bodies or the other files. [to_records.hpp](../src/store/migrations/to_records.hpp) has the amounts.
- Format 1 kept one gap for all keys. To keep its cursors, each key at first got a copy, which [took too much room](bugs/upgrade-needed-too-much-room.md).
- Format 1 did not note a sale's sender. If its `seen` and its pool entry are both gone, a block can still confirm it, but none can replace it.

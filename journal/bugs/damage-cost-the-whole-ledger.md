# A bad sector cost the whole ledger, or all events and watches

**Found by.** [An outside check of the repairs](../outside-checks/repairs-fixes.md) at `d3037c89`.

**How it showed.** After damage beyond one byte, a start gave up every block, or every stream and key. If the newest file of events vanished, nothing was logged, and a watch lacked the keys in it.
Damage to old events stopped a running node, and a damaged part of a snapshot stopped every start. A damaged pool showed its ids again under new `seq`s.

**Cause.** Those files had no copy, and [what is left of them can't be used](damage-stopped-every-start.md) without the rest.

**Fix.** A layer under the store writes each of them twice. Whoever meets damage, at a start or later, has it take each record from the copy in which that is intact.
The danger is a spare that still has what its file has cut off or replaced. The header says which order of steps rules that out. An older program would leave spares stale, so the format is now 5.

| weighed | why not |
| --- | --- |
| Keep the blocks before the damage | The accounts are rewritten in one file, so there may be none. And a lost list of keys can't be named. |
| Copy only the accounts and the keys | Blocks would still be lost, and cursors with them. |
| Leave the spare unsynced | After a power cut, a file would be mended to an earlier state, and confirmed blocks would go. |
| Parity in place of a copy | It mends a sector, but not a file that is cut short or gone. |
| Keep the spares on a short disk | The documented room would no longer be enough. |

An outside check of the first version found these faults.

| fault | cure |
| --- | --- |
| A backup of an older format was unpacked over the folder, and some of its files were rolled forward from the spares. | An upgrade removes all spares. |
| A copy of a running node had newer accounts than blocks, and called a paid sale `replaced`. | That is damage. |
| A bad sector that no write cures stopped every start. | The file is then made anew. |
| A file vanished in use and was made anew, but its writer kept the old one. | Writers open theirs again. |
| Spares filled a quota, and raised `LarkspurDiskLow`. | They go at any write that finds no room, and the metric counts them as free. |

**Cost.** Twice the writes and room for those files and the pool's segments: about 0.8 GB at the normal load, and 0.6 GB more with shops. The two syncs run at the same time. The first start copies the files. Once a disk has been short, it has no spares until the next start.

**Test.** `test_a_damaged_file_of_the_ledger_or_the_events_costs_nothing` and the two after it, the suite `Repairs`, and the model's seeds from 400,000,000 on.
The probe `damage` again allows no lost block, and now no lost event. test_disk_trouble.py again allows no id under a second `seq`. The tests of a loss now damage both copies.

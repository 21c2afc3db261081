# The spares, and snapshots from zeros

**What was checked.** The spare files of the ledger and the events (`ef5abbe7`), on real nodes up to `299e3686`. More briefly, snapshots from zeros and embedders' accounts, at `5c9411d8`. Disk faults came from a preloaded library. Each find repeated, and its control passed.

## Finds

| | what happens | at `54622ff0` |
| --- | --- | --- |
| 1 | A copy from before the upgrade is put over the folder. The accounts are mended from their spare and the blocks are not, so an unpaid sale stays `confirmed`. | no |
| 2 | After a forced reset, a snapshot from zeros below the lost height lets a stale one in. | yes |
| 3 | If the lost height is unknown, snapshots with no `parent` are refused however many blocks follow. | no |
| 4 | A sector that can't be rewritten stops every start, though the spare is sound. | no |
| 5 | In a copy of a running node, the accounts are a block ahead. Restored, it calls a paid sale `replaced`. | yes |
| 6 | Spares use up a quota, and stay while wallets get `disk-failed`. | no |
| 7 | Spares meet the condition of `LarkspurDiskLow`, and go with no log line. | no |
| 8 | Without hashes, a snapshot from zeros that is repeated in other unnumbered parts drops later blocks. | no |
| 9 | An embedder's node is upgraded, and reset before its next block. A paid sale is plainly `expired`. | a remnant |

## What held

- 213 rounds of kills, power cuts and errors at random disk calls, with short disks, forks and damage to one copy.
- 93 interrupted upgrades from the three releases and `54622ff0`, each followed by damage and the manual's reset.
- 42 rounds of an operator's remedies on five nodes.

## Leads

- A blocks file that vanishes and is made again while it is open might fall behind. Two tries did not show it.
- Nothing looks for damage in the middle of a spare.
- Spares can be given up on the event loop.

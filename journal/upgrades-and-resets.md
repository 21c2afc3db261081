# What an upgrade or a reset cost shops

Checks from outside found that [one commit](one-commit.md) had made shops pay for things that were no damage.

## A stray file

A file called `events-0000002024` made an upgrade give up a sound folder's events and keys: the series had a hole, so it counted as damaged.
The rule until then was that a stray's number is over a million from the last, which holds for a date and not for a year.

| option | verdict |
| --- | --- |
| Refuse to start, as `96436352` did | It loses nothing, but keeps acknowledged payments from the network until somebody comes. |
| A smaller distance | Any distance is a guess. |
| Ask the file | Chosen. Each checksum covers its file's name, so no other file has a sound mark or record. |

A file with nothing intact still counts as the node's if it continues the series, so a ruined newest file is never passed over in silence. Formats 1 and 2 now go by the same rule.

## A needless `late-key`

The first guess, that the import dates its blocks wrongly, was wrong: a folder whose payments all came before their blocks gave no gap.
It takes a block that came before one of its payments, which happens all the time under load. There were two causes.

- The old ledger noted such an id with no expiry, as 0. The import took that for the block's soonest, so the payment seemed to have left the pool.
- An id that the pool lacked made a start blind up to its block for the whole run, although the snapshot then brings the payment.

The gap is still owed before the snapshot, and afterwards for the imported blocks below its first.

## A reset

The guide told an operator to remove `ledger-tables/`, which now has the events too. Cursors became unknown, and no `unsettled` came. `96436352` kept the events, and took back each verdict of the last hour.

| option | verdict |
| --- | --- |
| Call it damage | The rule on damage excuses a disk, and not what the guide tells people to do. |
| Drop the reset, since a snapshot from zeros replaces any ledger | That covers deep forks, and keeps the events. But if the accounts are wrong and the hashes right, nothing makes a feeder send one. |
| The events in a database of their own | It undoes the one commit. |
| A file, `reset-ledger`, that has the start commit a snapshot of nothing | Chosen. The judge of forks does the rest, in the same commit. |

A sale whose block the ledger had forgotten would get `unsettled` and then `unknown`, since no snapshot reaches back so far. The first cure deleted such sales.
The store's model, whose resets now keep the events, failed 10 seeds of 2,000 for that: a longer snapshot made them `seen` twice. They now stay, with no height, and a lookup does not vouch for them.
Fresh seeds then showed `unknown` and at once `unsettled`, 3 times in 8,000, since the reset went by the wall clock and the node by its own time. The reset now expires nothing, and leaves that to the start.
After that, 14,860 seeds pass. Seed 500000363 fails with no reset in it, and is [a known issue](../docs/known-issues.md#with-no-test-yet).
Three tests that had been ported to expect the loss have their old assertions back.

## Folders that no test opened

Formats 4 (`54622ff0`) and 6 (`c800241b`) now have folders and wallets in tests/data. The latter also has a watch and a maker's marks. All opened as they should.
Those of format 6 passed when they were made, and failed 45 minutes later. The test froze the wall clock, but within one boot a node adds the real time to that of its blocks. Each folder now opens after a boot.

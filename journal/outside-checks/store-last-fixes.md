# The store's fixes since 96436352, and a second reading of tests

**What was checked.** Snapshots from zeros, lost parts, spares that return, old backups and stored verdicts, up to `540f9beb6`. The programs ran unchanged, as separate processes. Each find showed three times, and passed with its trigger left out.

## Finds

| | promise | what happens | at `96436352` |
| --- | --- | --- | --- |
| 1 | S11, S20, A5 | A block lists an own payment that is not yet in the pool. The node is copied, outbox first, while a fork drops it. After the restore it is `confirmed` again, and a shop is told so. The outbox had noted the block before. | the same |
| 2 | S11, S22, C14 | Events that are older than the ledger keep a `replaced` if the nonce is spent at all: by an incomplete snapshot, or by a higher block that is later dropped. | the same |
| 3 | C2, C15, C16 | A snapshot with no `part` is abandoned once, and then taken in another split. Each repeat in a third split gets `409`. | `204` |
| 4 | O4 | The remedy for a lost part left its spare, which brought the refusal back. `eda4ceab2` mends the advice. | no such remedy |
| 5 | none | An own sale stays `relaying`, though covered, after a restore whose outbox lacks it. | the same |

At `1fecbdf98` the scripts of finds 1 to 3 pass, once each. Find 5 still shows.

A start that checks the events took 5.4 s for 300,000 sales, against 1.6 s. Each block now adds 140 bytes to the events.

## What held

- 28 snapshots from zeros on old ledgers, with forks, parts and kills. None called a paid sale `expired`, also with 20,000 old sales.
- 60 losses and returns of the spares under load. Each pair was equal afterwards.
- The earlier check's scripts for old events, a removed pool and an old backup, and its upgrade from `a106f72f`.
- About 30 random runs of restores, kills, full disks and long stops, but for find 5.

## The second reading

| change | verdict |
| --- | --- |
| `pool_crash_test.cpp`, `test_disk_trouble.py`: a pool that lost entries | **Looser** than O18, "shows no entry twice". After damage to both copies, ids come again under new `seq`s, and readers get `409`. The journal records the trade, but no known issue does. |
| The rest of those two, and `DamageFoundWhileRunning…` | As strict. They now damage the spare too, and new tests cover one copy. |
| `day_judge.py` | Stricter by default. With `--grace` it excuses any number of refusals for the disk, and adds the grace to R4. |
| `test_lost_sales.py`: `unknown` after a reset | As strict. It still demands the exact story, and `expired` would deny a sale that may be paid. |
| `test_hidden_rivals.py`: a sleep | **Looser.** Nothing shows that the offers came before the snapshot. A wait for two declined payments passes. |
| `e964743c` | As strict. Only a helper waits longer. |
| shops.md: older confirmations "need not be" taken back | As strict as S16. A snapshot from zeros takes back all of them. |
| blocks.md: parts may give up their room | Weaker than C16's "may go on". The poster is told, with `409`. |
| The model's excuses in `eda4ceab2` | As strict or stricter. |

## Left out, and leads

- The epochs, the notes on a full disk, parts that give up their room, the 71 minutes and the changes for clocks and freezes were only read.
- A snapshot from zeros over a million accounts once had a wallet refused after 0.85 s.
- Such a snapshot still asks for room that it no longer uses.
- The guard of a lost ledger ends after 80 minutes of undated blocks, even if all say `catching_up`.

# A check of the last cures, and a second reading of changed checks

The clients and tests were those of `b652f526`. The programs were built from `680f6562` with uncommitted changes. They ran as separate processes, and long waits were made by moving clocks.

## Found

Each showed three times of three, and passed without its trigger.

| what | harm |
| --- | --- |
| A TypeScript storage ignores names, and only its `getItem` returns a promise. A program without ids is killed as `pay` returns. `02ce72ef` brought this back. | Pays twice. |
| If only its `setItem` returns one, the caller still never counts as told. | Equal orders are refused. |
| A program without ids is killed as `pay` returns. Its payment is cancelled, and a fork confirms it after all. The model's seed 70016 shows it too. | The retry pays twice. |
| The payee's word is taken before the wallet has seen another order confirmed with that nonce. Both orders then stay paid. | A user's mistake gives a false success. |
| After a forced reset and block 1, a snapshot for the old ledger with no `parent` is taken. | A false `unfunded`. |

## What held

- Four of the last check's six reproductions pass. The boot in a halt and the refused whole snapshot still show, and both are listed.
- After a forced reset, a chain without hashes recovers with zeros as the `parent`, or once `ledger-lost` is removed. Repeats add no gap, and the refusal outlasts a kill.
- 59 of the wallet model's 60 cases on fresh seeds passed. So did 60 more, in which the call that finishes an order could be killed too.

## Are the changed checks as strict as before?

The wallet's two files were read since `5e6c3161`, and the others since `831a808e`.

| file | verdict |
| --- | --- |
| wallet_cases.py | Stricter in one way, and looser in three. An undone confirmation is excused only once something else has its nonce and the server has forgotten it. But a killed TypeScript call is now retried at once, which steps round a listed bug. The call that follows a refusal's advice is never killed. And `is_blind` allows a success for a payment whose other version has won, even if only the first of several gateways is stale. That order is paid, but the guide promises more. |
| wallet_stage.py | As strict. It only gained a way to read the book. |
| chain_checker.py | Looser, as the new listing needs: a rival that came before the sale may be listed. But it is never demanded, even of a reader from the start, and need not name the sale. So the old bug would pass here. test_alerts.py demands both. |
| test_links.py | As strict. It passes, and fails when the unfinished frame is left out. It no longer covers a node whose only peer does this. |
| test_simulated.py, test_now_passing.py | As strict. Three seeds must now keep every promise, and they do. Seed 14109502 passes with its cause uncured, and says so. Seed 62004558 passes because the judge excuses more since `71f5de37`, which fits Z2. With seed 116 gone, the test of small pools no longer pins a needless refusal. |
| day_judge.py | New, and wider than the promises, as below. It was read and not run. |

| promise | what day_judge.py allows |
| --- | --- |
| R6, R10 | 110 s for 30, at the usual speed, even with no fault. A payment that a block lists by then need never arrive, and blocks list most much sooner. |
| R4 | Only deliveries that came are counted. The 1% is of all deliveries, and not of each payment's nodes. |
| R17, R19 | Any `503`, or no answer, for two minutes after a node's fault. `queue-full` for one payment in 500. The second is not checked. |
| A1, A5, A20 | Any `503`, or no answer, with no fault. 70 minutes stand for 71. |
| S8 to S10 | No deadline. Any gap at a sale's height excuses it, even one that names other ids. Only public nodes count as holders. |
| S19, N12 | `covered`, `uncovered`, `conflict` and `unsettled` are always called true. The 10 s before `safe` are not checked. |
| A13 | 380 s without `watching`. A false `watching` is not judged. |
| N4, N10 | A listing has no deadline. A copy may lack entries, and keep settled ones for two minutes. |
| V9, O13 | Levelling off is not judged in a run of under nine hours, nor memory at a node that had a fault. |

The soak's README names only the two true seconds. So a pass says little about deadlines, or about a payment that misses a node.

## Left out

The changes to stems, requests and missed payments were only read. So were the policy's refusals before the first block, and the clients' wait at an unknown outcome. Parts of snapshots and old folders were not tried.

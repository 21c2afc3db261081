# A check of the fixes to upgrades, stops and troubled disks

This checks `998643af` from outside, with the unchanged programs as separate processes.
Each find showed at least three times, and passed with its trigger left out. `a106f72f` has neither: both come from [the fix for bad sectors](../bugs/bad-sector-stopped-every-start.md).

## Finds

| find | promise | what |
| --- | --- | --- |
| 1 | B1, R1, R2 | Reads of an outbox file and its copy fail during one start, and then work again. Acknowledged payments get `404` until another restart. |
| 2 | R10, R16 | Reads of the pool's files fail during one start, and then work again. The pool is emptied, and closed until somebody removes its files. |

## What held

- **Upgrades from formats 1, 2 and 3, ten of each.** Each folder had 60 payments, three shops, a gap and a fork, and was left by a kill. That of format 3 also had a watch and a gateway's payments. In nine of each ten, starts were killed or stopped first, in four of them also a start of `a106f72f`. Thirteen left staged files behind. Every event kept its cursor, and none was added. After the last of each, every old cursor was good, and a fork of an old block was told.
- **200 power cuts**: 160 under payments, forks and snapshots, 18 around the cleaning of events, and 22 while files aged and were rewritten. The checkers found no loss. One flagged the new, documented warning about a torn tail.
- **A stop with hung syncs** in the outbox, pool, ledger, events or all. Each ended after 20 s with status 1 and a line in the log, and the next start had the payment.
- **A disk filled to 2 MiB.** Blocks and a fork got `503`, the node restarted after a kill, and both were taken once there was room.
- **A restored backup** that lacks a change of a watch's keys gives `unknown-cursor`. A missing `format` is mended from its spare.
- **On `lark`**: the health checks need no token, the metrics and status do, `peers` and `wallet pay` work with `--token-file`, and a block needs `time`.

## Altered tests

- As strict as before: test_disk_trouble.py (it now damages both copies of `format`), test_operating.py, test_alerts.py, test_monitoring.py, old_folders.py, soak/rolling.py and store_test.cpp.
- Stricter: safekeeping_test.cpp and soak/verdicts/service_judge.py.
- Only added to: test_upgrade.py, test_service.py, migrations_test.cpp and generations_test.cpp.
- The other changes under tests/store and tests/model were not read.

## Left out, and leads

- Upgrades of large folders written under load, on a short disk, or with power cuts. The package, systemd, the image, Prometheus and nginx.
- By the code, the outbox file of find 1 is deleted after about 71 minutes of running. That was not run.
- A read error during an upgrade from format 1 or 2 lost no payment. It was tried only on the outbox.

# Upgrades under load, restores and damaged files

**What was checked.** Upgrades, backups, restores, resets, short and damaged disks, and the feed of blocks, at `96436352`. The programs ran unchanged, as separate processes, against a model of the chain. Each find showed three times, and passed with its trigger left out.

## Finds

| | promise | what happens |
| --- | --- | --- |
| 1 | S11, S20, A5, O4 | A fork undoes an own payment. The outbox file that notes this loses its copy, and then one byte. The payment is `confirmed` again, by id and in a shop's stream. |
| 2 | S11, S20, A5, L3 | A running node is copied while a fork comes, and the copy is restored. Or the newest file of events vanishes with its spare. An unpaid sale stays `confirmed`, and `wait_until_safe` returns. |
| 3 | S11, S17 | The pool is removed, and a fork is posted while peers bring its sales again. Over a third of them get a second `seen`, and no `unsettled`. |
| 4 | S13, S17 | A backup by `3fb37f5` or `185ce3b3` is unpacked over the upgraded folder. A shop's cursor stays good, and all its old events come again, with no gap. |
| 5 | shops.md | The events' files are deleted as that page says, to drop all keys. The spares bring them back, and the log blames the disk. |

The first two share a cause: a start believes a stored `confirmed` without asking the ledger.

## What held

- **Upgrades from all three releases**, three times each, on `test` and `lark`. Two old nodes took 400 payments a second, with rivals, forks, kills, shops and wallets. Every event, cursor, `seq` and acknowledged payment stayed, and a fork across the upgrade was told. New wallets went on from the old files, and finished the orders that `185ce3b3` and `a106f72f` had left.
- 24 ways for blocks, snapshots and their parts to go on across an upgrade.
- About 1,300 random procedures under load: kills, backups, restores, resets, damage, full disks and snapshots. 390 more lay between stops of up to 200 minutes. The failed runs are the finds and leads here.
- A folder of 110,000 payments, with damage to one copy of each large file, and then a full disk.
- The alerts and the dashboard name only metrics that exist.

## Left out, and leads

- The packages, systemd, a live Prometheus, power cuts and TypeScript's book were not run.
- Twice, own payments stayed `relaying` for over 35 s, though the peer held them. Both followed a restore and a snapshot. A direct attempt did not repeat it.
- Once, a sale stayed `replaced` though its nonce was unspent, three hours after its expiry. It was not traced.
- Spares are given up without a check of their files. Damage under a running node, and then a short disk, cost the ledger once. With 3 MiB free, the start that reset it failed.

# A check of upgrades, restores and corrected snapshots

This checks `749faea0` from outside, with the unchanged programs as separate processes.
Each find showed twice, and passed with its trigger left out.

## Finds

| find | promise | what |
| --- | --- | --- |
| 1 | C1, C13 | A wrong snapshot with a hash and a real parent is corrected with numbered parts, as the guide says. The node says `204` and changes nothing, so a paid sale stays `replaced`. Only a snapshot from zeros can mend, which the guide does not say. |
| 2 | O4 | A stopped node's copy is unpacked over its newer files. There is no log line and no gap, though the manual says so. A shop gets `unsettled` for a confirmed sale, until the chain posts that block again. |

## What held

- Small loaded folders of all three earlier releases kept their states, accounts, `seq`s and events through an upgrade, also with kills early in the start. A fork below the upgrade was then right.
- Five kinds of damage to any one data file of an upgraded folder cost nothing. Damage to both copies, or before the upgrade, was refused or logged. The exceptions were a vanished outbox, which is a stated limit, and vanished events, which gave a gap.
- A node went back to `a106f72f` by a backup, took another branch, and was upgraded again.
- Six nodes of three releases were killed and upgraded in turn. Each pool had all 720 payments once.
- On `lark`, the API demanded its token. Tokens with a byte-order mark, spaces or other line ends worked.

## Leads

- No alert seems to fire while a chain says `catching_up` for good, and wallets get `ledger-behind`.
- A complete snapshot after an incomplete one of the same hash seems to be taken for a repeat too.
- Short disks, the manual reset, configuration files, alerts, large folders and a chain that follows the older guide were not run.

# A check of the second cures to wallets, clocks and snapshots

At `ef0b7a02`, and in part at `07954be3`. The unchanged programs ran as separate processes. Boots and long waits were made by moving clocks.

## Found

Each showed three times or more, and passed without its trigger. A fix caused each.

| what | harm |
| --- | --- |
| A refusal names the order to finish. After the payment's expiry, both clients take that name for a new order. | Pays twice. |
| After a boot in a halt, one expired order still stops a wallet. | Stall, with right clocks. |
| An asynchronous TypeScript storage that ignores names never counts as told. | Equal orders are refused until the expiry. |
| The payee's word is taken though another order was seen confirmed with that nonce. | A user's mistake gives a false success. |
| After a forced reset, a plain repeat lets a stale snapshot in. A whole one that comes first is refused. | A false `unfunded`, or a stall. |

## What held

- The reproductions of 25 earlier finds pass. Three still show: the boot in a halt, a Python program that fails as `pay` returns, and a command killed after its last write.
- In 30 starts with right clocks, after halts of up to ten hours, the node took payments at the first repeat of a block or after `--block-timeout`.
- A new node stays unready when its second block funds its peer's backlog.
- 62 tests of the README, the tutorials and upgrades passed. That run was cut short. Seven failed with the lab not built, six of them plainly for that reason.

## Left out

Altered tests were not read. Short disks, hidden gaps and parts of snapshots got only their earlier reproductions. That of a gateway without blocks was cut off before its end.

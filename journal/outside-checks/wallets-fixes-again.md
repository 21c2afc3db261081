# A check of the second round of fixes to wallets and clients

This checks the changes from `831a808e` to `5e6c3161` from outside, with the unchanged programs as separate processes. A small chain judged what was paid. To let minutes pass, all clocks were moved alike.
Each find showed three times or more, and not with its trigger left out. All still showed at `f5947cae`.

## Finds

| find | promise | what | from a fix? |
| --- | --- | --- | --- |
| 1 | L10 | Without an id, `mark_paid` and then the same `pay` pays twice, in both clients. | Yes |
| 2 | L10, N6 | An order is given up, and then marked as paid. All three wallets report each later equal order without an id as paid, and pay none. | Yes |
| 3 | L10 | A program closes its storage, or calls `exec`, after `pay` without an id. Later runs fail with `InDoubt`. If the payment expired unpaid, the next run with `again` pays twice. | Yes |
| 4 | L10 | TypeScript saves after `pay` has returned. `process.exit(0)` cuts that short, and leaves a book that `writeFile` keeps empty. | Yes |
| 5 | L10, N6 | One low nonce from the own gateway erases a confirmation. The payee's word is then refused, and only a give-up is offered. | The refusal |
| 6 | L13 | `Watch` tells neither a removed key's sale nor a gap, if its reader restarts during a change of nodes. | No |
| 7 | L10 | A Python program that ends by `sys.exit(143)`, or by an exception in a thread, counts as told. Its retry pays twice. | No |
| 8 | N6 | The command line pays twice if it is killed between its last write and its exit. | No |
| 9 | None | A mistaken `https://` stays in the list of gateways, and overrules a later `http://`. | Yes |

## The kill at the return

The cure is real, but partial, and it has harmed programs that never crash.

All 35 earlier reproductions of the group `wallet` pass. That alone shows little: the one for this bug kills only at syncs, and is content with a retry that is refused.
So strace also sent a signal at each system call from the last save to the exit, but for those that manage memory or signal handlers. A caller with no answer then retried, and followed any refusal's advice.

| wallet | signal | points | paid twice |
| --- | --- | --- | --- |
| Python | SIGKILL | 23 | 0 |
| Python | SIGINT | 21 | 0 |
| Python | SIGTERM, with a handler that exits | 21 | 1 (find 7) |
| TypeScript | SIGKILL | 40 | 0 |
| The command line | SIGKILL | 12 | 3 (find 8) |

None was left unpaid. The clients have dropped and renamed no sync, and their new state is on disk before the return.
The command line's `reported` has lost its sync to the new line `printed`. That is more than a dropped sync, since by reading a power cut then leads to a refusal. Against a kill it only shortens the moment, from a sync to under a millisecond. docs/known-issues.md no longer lists what is left.
The bug's page understates the cost. A program need not die to be refused, and one that passes the list back does not always "go on by itself" (finds 3 and 4).

## Programs of `a106f72f`

Three equal orders with no ids, each in a process of its own and after the last was confirmed, worked with 11 of 16 ways to end. Among them are `sys.exit`, `multiprocessing`, `asyncio`, and `process.exit` with a storage that writes at once.
They failed after `exec`, `os._exit`, closing either kind of storage, and `process.exit` with a storage that returns promises.
The command line took over a file of that release with two equal orders and a bump. It refuses an equal order while the last is unconfirmed, which that release paid. The changelog says so.

## What held

| run | result |
| --- | --- |
| The nine scripts of the last check's finds in wallets and clients | Eight pass. The beaten bump's still exits with 1: the false "not paid" is gone, but the order stays in doubt until `--was-paid`, as is now meant. |
| 211 orders through gateways behind TLS to the example processor, with killed wallets, and 18 kills and pauses of nodes | Each was paid once and shipped once. |
| 379 random payments, bumps and cancellations, and one give-up among them, with lost answers and expiries | None was paid twice, or falsely reported. |
| The command line through nginx: names, IPv4, IPv6, port 443, five settings, restarts and an untrusted certificate | Ten payments were each paid and shown once. The certificate was refused. |
| `Watch` with a spare 4 to 4.8 s behind, and blocks every 0.5, 2 and 6 s | Both clients shipped. |

## Changed tests

| test | as strict as before? |
| --- | --- |
| `test_an_id_is_paid_once_however_late…` | No. It adds an order that notes the confirmations, since a late repeat alone now ends in doubt. |
| `test_a_forgotten_order…` | It expects doubt where it expected success, as the new rule says. |
| The three known issues of test_orders.py, and those of TLS and of a removed key | They are now plain tests. The kill's takes a refusal for an answer, and kills only at syncs. |
| wallet_cases.py | Stricter in its faults, and in naming the very payment. Looser in one way: `is_misremembered` excuses a false success after an unseen fork, which is a listed issue. |
| wallet_stage.py | Looser: a killed client that has printed its answer counts as answered. That is fair, since its call has returned. |
| test_wallet_files.py, test_light_wallets.py, failover.py | Yes. |

## Left out

Power cuts, forks under the wallets, Tor, and the automatic bump on real nodes. Wrong clocks and the web wallet got only a reading and the earlier scripts. No find was repeated with real waits in place of moved clocks.

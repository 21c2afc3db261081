# A check of the fixes to answers, snapshots and upgrades

This checks `f5947cae` from outside, with the unchanged programs as separate processes. Each find showed at least twice, and passed with its trigger left out.

## Finds

| find | promise | what | at `831a808e` |
| --- | --- | --- | --- |
| 1 | older programs stay safe | The command line of `a106f72f` takes `unknown` for a live payment. While the node has no ledger, a repeated `pay` says "Paid" for one that expired unpaid. After an incomplete snapshot, a repeated `bump` says "Bumped". | no |
| 2 | C2, C15, C16 | The last part of an unnumbered snapshot from zeros times out at a paused node, and is sent again in halves. The earlier parts' accounts are erased, and their payers get `unfunded`. | no |
| 3 | U1, C8, C9 | The upgrade from format 1 resets the ledger of a chain that gives hashes and no parents. It then takes a snapshot of changed accounts for the whole. | no |
| 4 | C2 | After an upgrade from `a106f72f`, an exact repeat of a first snapshot in parts drops all later blocks. | no |
| 5 | C18 | An abandoned numbered part joins a correcting snapshot that comes in one piece. | it has no `part` |
| 6 | S8, S9 | A payment expires, its key is then followed, and a late block confirms it after a restart. The note of its id hides the gap. | only in some orders of restarts |
| 7 | A10, S4 | A new node is `ready` and `watching` at its first block, with a fifth of its peer's pool. At 2 Mbit/s the rest took 7.6 s. | yes |
| 8 | N4, G13 | A gateway without blocks still hides a payment, with no gap. An earlier check found this. | yes |

For `pay` in find 1, the wallet's file was cut by its last line, to stand for a kill before that write.

## What held

- **States: 48 random runs of 16 steps**, with own payments, sales and others' payments. They had complete and incomplete snapshots, forks, resets, kills and leaps of the clock. No lookup or event called a payment `expired` that the node's chain had made, or did so with no ledger. No `height` was wrong, and no own payment got `404`.
- **`from_height`: 118 walks and 4,458 pages**, amid rivals, forks and kills. Each sale came whole, once and in order. Another 105 walks, in runs that upgraded from `a106f72f`, lost no event. Such runs do show repeats, as that release is known to give.
- **`/v1/pool?payee=`: 309 lists** had exactly the key's payments and their rivals, with and without `settled`.
- **Overspending:** in those runs, none of about 1,500 `covered` answers exceeded the payer's balance.
- **`409`:** 12 rivals outlived a kill just after the refusal. That is no power cut.
- **`min_height`:** ten good and bad values got the right answers, on the API and at a gateway. A batch heeds it too.
- **Stalled posts**, plain and chunked, ended `watching` after 5 s. It came back with the rest of the post.
- **The shop, the processor and `wallet watch` of `a106f72f`** ran on past `unknown`. Nothing shipped for it, and later orders did.

## The fixed interface

It lists five values of `state`, and `unknown` is a sixth, which causes find 1.
A22 says that `confirmed` gives its block's `height`. A lookup now leaves it out after a snapshot, while the event gives the snapshot's.
No client, example or command sends `min_height`.

## Changed tests

| tests | as strict as before? |
| --- | --- |
| The model: states, heights, refusals, walks | Stricter. It has lost its excuses for `404` after a reset, a snapshot's height and a sale told twice, and it narrows `queue-full` and `ledger-behind`. |
| The model: `observe_expiry` | Looser on a short disk, where a clock has no probation. operating.md says so. |
| The model: `take_missed` | It no longer excuses a restart, but now excuses a payment that expired before the key came. It allows that gap and does not demand it, which fits find 6. |
| The model: `called_expired` | A little looser. `unknown` sets it too. |
| shop_events_test.cpp, snapshots_test.cpp, pool_model_test.cpp, test_old_ledgers.py, test_hidden_rivals.py, test_safekeeping.py, the soak's judge | Yes. They demand the new answers. |
| chain_checker.py | It now allows an earlier rival's entry, and does not demand one. |
| test_chain.py | The test that a damaged ledger stops a start has gone, on purpose. |
| The new test of `ready` with no ledger | It waits for `ready` and then for the payments, so it can't see find 7. |

## Left out, and leads

- Not run: power cuts, stalled or full disks, floods of over 131,072 payments, filling a pool by overspending, the TypeScript clients, the old `Wallet` classes, and the network `lark`.
- By the code, a correction that only leaves out one unnumbered part of the wrong snapshot passes for a repeat.
- By the code, a slow last part of a numbered snapshot can join the parts of a new, different split.
- By the code, a lookup of an own payment that is `relaying` names a rival without waiting for its sync.

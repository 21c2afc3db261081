# A check of the wallets' fixes

This checks `276ccd8a` from outside: the three wallets, the examples, order ids, old files and the suggested fee.
Real nodes and gateways ran before a small chain, which judged what was paid. A proxy lost requests or answers. To let time pass, all clocks were moved alike.

## Finds

Each showed at least twice, and not with its trigger left out.

| | what happens | at `a106f72f` |
| --- | --- | --- |
| 1 | A bump is lost, and the first payment is confirmed. Once gateways forget, a repeat of the order reports the bump's id and fee as paid. | No ids |
| 2 | A call without an id takes over an equal, unfinished order that has one. Both succeed, and one is paid. | No ids |
| 3 | Under `--ledger open`, a restored command-line wallet fails with `conflict` at every order. | It failed once |
| 4 | A client that always sets `again`, and has cancelled an unfinished order, still can't pay those terms hours later. | It could |
| 5 | `cancel` sees the payment confirmed, and does not note it. The order is later in doubt. | No ids |
| 6 | A `wallet pay` that has succeeded is refused when it is run again, though the old manual said that it pays again. | It paid |
| 7 | The example wallet says "not paid" of a confirmed id, if a later order's run was killed. | No ids |
| 8 | The example wallet pays an id twice, once its advice to set `unsent` to null is followed. | No ids |

## What held

- Files that the command line and the Python client of `a106f72f` wrote, each with a cancellation, a bump and a lost payment. All three wallets went on from them, and no order was lost or doubled. The old command line then refused its file.
- An id with a space, a newline and an accent was paid once. The command line refuses an empty id, and one of 201 bytes.
- With 400 followers a second the suggested fee stayed at 2 a byte: at one node, at four, and with quotes a second old. That is the fix's stated cost, though fees.md still says that it is `min_fee`, which was 1.
- The web wallet finishes an order after a reload in the middle of sending.

One change was seen, in one run of each release. The web wallet now pays an equal order that is entered in a second tab while the first is unconfirmed. At `a106f72f` it refused.

## Changed tests

- test_cli.py, test_fees.py and test_wallet_files.py each gained one `--again`. They are weaker in one point: they held the old rule of find 6.
- `test_an_editors_habits…` uses a fresh node for each case, and the test of closed streams expects the new line's word. Both are as strict.
- nonces_test.cpp and wallet_line_test.cpp ask the same things of the new book, and are as strict.
- The clients' drivers now take "no such payment" as a plain failure, as the command line gives it. fee_estimator_test.cpp, test_clients.py and old_wallets.py only gained cases.

## Left out

No reorganisations, lying gateways, disk faults, load with kills, files of releases before `a106f72f`, or bench/fee_spike.py. These come from reading alone:

- No wallet can be told that an order in doubt *was* paid. The start-up loop of orders.md then raises at every start, and its only exit, `give_up`, lets the id be paid again.
- The clients' `nonce-held` says "not free yet" even when that nonce is free.
- A `Wallet` that lists an unfinished order, which another process then finishes, takes its own next equal order for that one.
- The web wallet keeps an answered order's id only in the book, so a crash just as `pay` returns is not covered.

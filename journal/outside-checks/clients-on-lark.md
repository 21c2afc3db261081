# A third check of wallets, clients and examples

This checks `54622ff0` from outside, with the unchanged programs as separate processes. All but the web wallet, the dev chain and most guides ran on `lark`.
A small chain that forks judged what was paid. Long waits were made by moving or speeding all clocks. Each find showed three times or more, and not with its trigger left out.

## Finds

| find | promise | what |
| --- | --- | --- |
| 1 | N6, L10, L4 | A load balancer is set to repeat a request whose answer is lost. The second node is a block behind, and refuses. All three wallets and the example erase the order, and then pay its id twice. |
| 2 | L10, L11 | A program for `a106f72f` that retries with `again` pays twice with today's clients. The changelog does not warn of it. |
| 3 | L5, L3 | Both example shops ship a replaced sale on the `confirmed` of a node that is not `watching`. After a restore they do so though they have read `replaced`. |
| 4 | L10, N6 | Such a node overrules a confirmation that the wallet has noted. All three wallets call the paid order cancelled, and advise a new one. |
| 5 | L5 | Both example shops lose a payment for good if they read it in a run that does not name its order. |
| 6 | L22, L21 | A wiped spare has a new token. After a change of nodes the processor ships nothing, and says nothing. `wallet watch --data` exits. |
| 7 | L22, L13 | One wrong, high snapshot at one node stops the processor, even after that node is wiped and the processor is restarted. |
| 8 | L19 | `wallet pay` signs and reports an order behind a payment that a fork has left unaffordable. |
| 9 | None by id | `wallet status` drops `"outcome": "unknown"`, and says only `expired` of a payment that was made. |
| 10 | X14 | A node of the dev chain that was away for 75 minutes never gets another block. |
| 11 | L10 | A worker that is forked during `pay` keeps the Python wallet's lock. |
| 12 | L22 | The processor answers `200` to an order's new price, and ships for the old one. |
| 13 | L24 | After another tab has finished a failed order, the web wallet takes a later equal one for its retry, and calls it sent. |

## What held

| run | result |
| --- | --- |
| 494 orders with ids in three wallets, at two nodes and through gateways behind TLS, the command line also through SOCKS5. Bumps, cancellations, lost answers, kills, limits on file size, two callers (not for TypeScript), forks and wipes. | None was paid twice, and each last answer agreed with the chain. Nothing expired. |
| 2,554 sales to the processor and both `Watch`es, with 91 forks, and kills, pauses, restores, wipes and stalled chains | None was missed or shipped twice, and no double spend was shipped before a block. Three removed keys' sales got `late-key` in place of `unsettled`, as the guide allows. |
| 153 random absences of the processor, of 30 to 300 minutes, with restores, wipes and snapshots | Each paid order was shipped, or a gap or `unknown` was reported. No replaced one was shipped. |
| Six guides of `a106f72f`, with its clients and with today's, and today's six | All 18 work word for word, on their test networks. |
| many-keys.md and wallet.md on `lark`, with tokens, dated blocks and funds added | Both work. |

## Leads, and what was left out

- No power cut or really full disk was tried. Nor were real Tor, `--seed-node`, the automatic bump, an upgrade of a running processor, or the other guides on `lark`.
- By reading, the command line trusts a line whose sync has failed once. A later power cut could then lose an order that has gone out.
- By reading, `wallet new` on a full disk leaves a file that it then never overwrites.
- By reading, `wallet watch` at a node reports no gap for a payment that came and expired while the node was down.
- By reading, `Gateways.state` says `unknown` on one gateway's word if only two answer and they disagree.
- `wallet cancel` once said that the nonce was spent "otherwise", where only the payment itself could have spent it. A lost answer is the likely cause.

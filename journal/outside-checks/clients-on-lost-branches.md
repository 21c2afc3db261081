# A fourth check of wallets, clients and examples

This checks `96436352` from outside, with the unchanged programs as separate processes. A small chain that forks judged what was paid.
Each find showed three times of three on a test network, and not with its trigger left out.

## Finds

| find | promise | what |
| --- | --- | --- |
| 1 | N6, L10 | A script for `a106f72f` retries a failed `wallet pay` with a higher fee and `--again`. That release paid once, and this one pays twice if the first payment is held. So does Python's `Wallet`. The changelog does not warn of it. |
| 2 | L12 | A node restarts on a lost branch, before its chain's software. Both clients' `cancel` with `saved` then succeed, though the chain has confirmed the payment. |
| 3 | N6, L10 | At such a node, all three wallets call an order paid whose cancellation the chain has confirmed. |
| 4 | L15, S11 | At such a node, both clients' `wait_until_safe` raise `NotPaid` for a sale that the chain has confirmed. |
| 5 | L5 | shop.mjs ships an order for its old, lower price, in a run that does not name that order. |
| 6 | L22 | The processor can't start while its spare's folder, and so its token, is lost. |

## What held

| run | result |
| --- | --- |
| 4,305 orders shipped by TypeScript's `Watch`, the processor and both shops, in real time and mostly on `lark`. Forks, bumps, rivals, kills, long pauses, stalled disks and chains, restores and wipes. Two runs of five went through nginx and TLS. | None shipped twice, nor for the loser of a double spend. Each sale that TypeScript's `Watch` missed had its gap. For the others any later gap counted, and about 97 orders were still being shipped when one run ended. |
| One of those runs began with the nodes and programs of `a106f72f`, and upgraded first the nodes and then the programs. | No order was missed. |
| TypeScript's `Watch` with 150,000 keys and 30,000 sales, and kills during long re-readings | Each shipped once. |
| 1,095 orders with ids in three wallets on `lark`, at a node and through gateways behind TLS. Bumps, cancellations, give-ups, forks, kills, wipes, and leaps of all clocks. | None was paid twice, or falsely reported. |
| Three light wallets that watched those payments, in three of the five runs | None showed a payment twice, or missed one with no later gap. |
| Today's wallets at the nodes and gateways of `a106f72f`, and its clients at today's | Paying, bumping, cancelling and watching work. |

## Leads, and what was left out

- The command line of `a106f72f` refuses a wallet's file that this release has only made. The changelog speaks of one that it has paid from.
- By reading, both shops ship for an old price if their books are of `a106f72f` and the sale has expired.
- By reading, the clients' `give_up` at an own node takes a replaced payment that is still live, which `a106f72f` refused. A fork could then confirm both.
- By reading, one lookup that keeps getting `503` holds up all orders in shop.mjs.
- The web wallet, the example wallet, Tor, `--seed-node`, the automatic bump, the guides word for word, and power cuts were not run.

# A second check of wallets, clients and gateways

This checks `831a808e` from outside, with the unchanged programs as separate processes. All but the web wallet and the note chain ran on the network `lark`, with its token and dated blocks.
A small chain judged what was paid. To let minutes pass, all clocks were moved alike. Each find showed three times or more, and not with its trigger left out.

## Finds

| find | promise | what |
| --- | --- | --- |
| 1 | L18 | `wallet pay --order ID --give-up X` signs again with the old nonce, and does not note that X is given up. Repeated after gateways have forgotten, it pays that id twice. |
| 2 | L13, L22 | `Watch` stays at a node that has lost its peers, if blocks reach the spare one block later. Nothing ships. It showed in both clients. |
| 3 | G13 | A light wallet whose clock is 30 minutes fast shows no usual payment to it, and no gap. All three do so. |
| 4 | G12, G15 | With `--proxy`, the command line takes named seeds whose gateways have one port number for one machine. It kept one gateway of three. |
| 5 | G9 | An own gateway that gets no blocks overrules two others. `state` goes from `confirmed` back to `seen`, and `cancel` does not see its success. |
| 6 | L24 | The web wallet loses a new key in a crash of the browser, or to the set-up form of a second tab. |
| 7 | G13, N4 | A gateway that gets no blocks lists neither a newly funded payer's payment nor a gap. |
| 8 | L10 | After `unfinished()`, a call without an id takes over an equal order that has one. Both succeed, and one is paid. |
| 9 | N6 | The chain takes a payment and not its bump. A repeat between their expiries says "not paid", and the order stays in doubt. |
| 10 | L19 | A wallet whose clock is 10 minutes slow reports payments behind a nonce that its own node calls `expired`. All three do so. |
| 11 | Z2 | A gateway that goes by the chain's time still names its wrong clock's `minute`. A wallet with no other gateway then refuses to pay. |

## What held

| run | result |
| --- | --- |
| Both clients paid the example processor through gateways behind TLS: 1,005 orders, with killed wallets, and 73 kills and pauses of nodes | Each was paid once and shipped once. TypeScript's `Watch` told each as confirmed. |
| A maker of blocks: 4,301 payments, 5,448 blocks, 796 forks, and 205 kills and pauses | 15,224 answers of `best` equalled a greedy choice. Copies from `/v1/pool/changes` and a shop's last events were right in 645 comparisons. |
| 2,349 random calls in three wallets, with bumps, cancellations, lost answers and expiries | No order was paid twice, or after it was called cancelled. No give-up was repeated there. |
| The command line through a private Tor network, with three onion gateways and five kills | 15 orders were each paid once, and shown once to a watcher. |
| The example wallet and shop, with and without the token | They worked, or said what was missing. |
| The note chain, with a rival of a transaction that was confirmed and has expired | It stayed `replaced` through restarts, and was open after a fork. If the block came only after that expiry, the rival stayed `seen`. |

A first version of the maker's checker flagged `best` at one moment, in three parallel runs. That did not repeat. The likely cause is that `/v1/pool` lists only synced entries, which the checker then allowed for.

## Left out

Power cuts, snapshots, the Stellar example, large pools, lying gateways, and forks under the wallets and `Watch`.

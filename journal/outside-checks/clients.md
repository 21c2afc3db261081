# A check of wallets, clients and the library

This checks `1e7d734a` from outside, with the unchanged programs as separate processes. It looks at power cuts under the wallets, TypeScript's readers, and light wallets behind a SOCKS5 proxy and TLS.
Each find showed three times or more, and passed once with its trigger left out.

## Finds

| find | promise | what |
| --- | --- | --- |
| 1 | L19 | A node acknowledges a payment, and dies before it gets out. `wallet pay` through gateways never sends it again, and reports later orders that no block can take. |
| 2 | G13 | A light wallet that is frozen while it watches misses a confirmed payment, with no gap. It showed in Python and on the command line. |
| 3 | G13 | All three light wallets miss a payment that gets out late in its life, during an outage of 70 s, with no gap. |
| 4 | L13, N16 | A key is added and removed while the spare is down. After a change of nodes, `Watch` never tells how its `seen` sale ended. |
| 5 | N6, L12 | A light wallet pays once with a clock that is a day fast. With the clock put right, it can neither cancel that nor pay anything else. |
| 6 | G12 | With `--seed-node`, a short outage of the own gateway and the stand-in makes the checker the own gateway for good. |
| 7 | G12 | Two first commands that overlap draw two lists of gateways, so two learn the key. |
| 8 | G12 | A power cut loses the list of gateways, which is never synced. |
| 9 | G12 | Just after its own gateway restarts, a wallet gives its payments to the stand-in too. |
| 10 | G13 | At 128 kbit/s, both clients' `incoming` shows none of 150 payments. |
| 11 | L1 | If a batch's first 1,000 payments keep getting `503`, the later ones are never sent. |
| 12 | G15 | Through a proxy whose circuits take 9 s, `--seed-node` finds no gateway. |
| 13 | G16 | The Python client reads an answer of any size, if a chunk's size is given as -1. |

Two further runs of find 2 gave no verdict, since a wallet did not show the closing payment within 30 s. That was not traced.

## What held

| run | result |
| --- | --- |
| 107 kills with a power cut, under the command line, Python and the example wallet | 99 paid once. Eight were killed in their last sync, when the order was already marked as finished, and the repeat paid anew. The command line and the example had printed the result by then. Python's call had not returned, which was known. |
| A limit on the wallet file's size, at 16 places | Each order was paid once. |
| TypeScript's `Watch`, `events` and `poolChanges`: 8,328 sales in 12 minutes, with 40 forks, 12 wipes, and kills and pauses | Each sale ended as `confirmed` just if the chain had confirmed it. The copy of the pool was exact at the end. |
| TypeScript's `waitUntilSafe`, in seven cases across a real expiry | No verdict was wrong. |
| Both clients through nginx with TLS: 60 orders, and 16 faults | Each was paid once, and shown once to each watcher. |
| Another chain on the library: 16 KiB transactions, forgeries, a kill, a catch-up and a fork | Nothing was lost or displaced. But `JsonFields::text` passes on bytes that are not UTF-8, and a page of events is then not valid JSON. |

## Left out

Real Tor, a browser, snapshots and the Stellar example. Power cuts under TypeScript's wallet, the shops and the processor. Nothing expired in the runs of TypeScript's three readers.

# Steps and pledges, at `077da6d9` and `ec3dab51`

Eight recorded networks of real nodes acknowledged 442,071 payments. No node lost one, delivered one twice or gave a wrong lookup, and every pledged sale was paid.
The finds are in wallets that are restored from a backup. The recorder and its checker were written for this check, and are not in the repository.

## What ran

Each network had eight nodes on `test` with `--ledger chain`: four public, of which three were makers, and four at home. A `Feeder` fed each new node.
Blocks came from `draft` every 2 s or so, and forks dropped up to three. examples/processor.py read two nodes. The command line and the Python wallet paid its orders, and were killed at random.
Other customers sent a rival up to 2 s after their payment. At the end blocks stopped, so that only the relay could bring the last payments.

| commit | runs | offered a second | acknowledged | faults | forks | orders shipped |
| --- | --- | --- | --- | --- | --- | --- |
| `077da6d9` | 4 with faults | 250 to 1,500 | 278,858 | 146 | 33 | 2,010 |
| `ec3dab51` | 1 with faults | 400 | 67,417 | 45 | 11 | 620 |
| `077da6d9` | 2 upgrades from `96436352` | 250 | 63,404 | 16 upgrades | 11 | 392 |
| `ec3dab51` | 1 such upgrade | 250 | 32,392 | 8 upgrades | 6 | 205 |

Faults were kills, stops, pauses, wipes, and backups that were restored in place of a folder or over it. Makers were never restored. A wiped one came back by rule 7.
The checker found all eight errors that were planted, in each of two records.

## The promises

| promise | result |
| --- | --- |
| What is acknowledged survives, and reaches every node. | Held. The recorder sent 913 payments again, since their node lost its disk before another was seen to have them. |
| No id comes twice in a pool's log, and only a lost disk begins a new one. | Held. |
| A shop's stream has every sale and no hole. `pledged` comes once, and the last `confirmed` names the block that stands. | Held. |
| A pledged payment is confirmed, and every draft is a valid block. | Held. |
| Each paid order ships once. | Held. Three cheats' sales shipped on a true `confirmed`, which a later fork dropped. [The guide](../../docs/shops.md#when-to-ship) warns of that. |
| One order id is paid once from one wallet's file. | Held, through kills and wiped nodes. |
| Lookups and accounts agree with the chain. | Held. A verdict that was not `final` had only to be true of some branch. |
| Only a block's `time` expires a payment. | Held in one run at `077da6d9`, through a halt past the expiry, kills and a late block. |
| Mixed releases relay, folders open whole, and cursors go on. | Held, with no gap or refusal. Twelve orders of the old command line were not paid again, in each of two runs. |
| The old examples/shop.py is safe at a new node. | Held. It shipped 282 paid orders once each, and none of 154 that were cancelled. |

## Finds

Each showed in both the command line and the Python wallet.

1. **A restored wallet paid an order twice, though its backup had that order. Fixed in `e56b1e53`.** Pay, and back up. Let a final block give the nonce to another order. Pay again, restore, and pay once more.
   The order is now in doubt, whether its second payment is open or confirmed.
2. **A restored wallet can't finish an order that was bumped after the backup. [Fixed](../order-ids.md#a-restored-file-could-not-finish-an-order).** Pay, back up, bump, let the bump become final, restore, and pay.
   The wallet says that it has "no proof that this is final", and to try again later, though the node says `replaced` and `final`. `--was-paid` and `mark_paid` refuse both ids.
   That leaves only giving up, which would pay twice. A cancellation, and the cure of the first find, give the same message.
3. **A backup that is older than an order pays it again.** [The wallet's page](../../docs/shops-and-wallets/wallet.md) says so.

One lead was not followed. A node that neither sent nor followed a payment said `"final": false` while two others said `true`. The payment was confirmed by a late block, after its expiry.

## Not checked

Deadlines, since the machine was busy. The congestion window, since no load drew `queue-full`. Power cuts, damaged files, partitions, wrong clocks, full pools, invalid payments and hostile peers.
Privacy, gateways, discovery, `drain`, `failed` payments, the network `lark` and the TypeScript client.

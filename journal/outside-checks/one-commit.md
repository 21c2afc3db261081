# One commit, at `0a9ca414`

Twelve recorded networks of real nodes acknowledged 199,127 payments through 682 faults. No payment was lost or delivered twice, no shop missed a sale, and no cursor changed its meaning.
Two answers were wrong, and both concern a step that is under way. The recorder and its checker were written for this check from the documents, and are not in the repository.

## What ran

Each network had four or six nodes on `test` with `--ledger chain`. Each node had readers of two keys, of a watch and of its pool, and was asked for payments by id throughout.
The recorder noted each step that it gave a node, so it knew what that node had to answer. Blocks came every 2 s or so, and forks dropped up to five.
In five networks two makers drafted them. In most others they also had rivals, and in some `failed` payments and payments that no node had seen. Over half of the stops were aimed at a step.

| networks | what they add | acknowledged | faults |
| --- | --- | --- | --- |
| 5 | In all but one, resets, damage, wipes or restores. In three, wrong clocks or hours off. | 74,690 | 238 |
| 1 | Mostly damage to `ledger-tables/` and the pool | 7,363 | 118 |
| 2 | The whole network is off eleven times, for 3 to 85 minutes, and boots with wrong clocks. | 11,312 | 207 |
| 2 | An upgrade from `96436352` under load, with saved cursors, and power cuts in the first start | 26,807 | 111 |
| 1 | Pools of 1 MiB, with 100 pairs of rivals across a partition | 1,200 | 4 |
| 1 | Leaps from 3,400 to 9,000 and 12,000 a second, and then every node goes down. | 77,755 | 4 |

The faults include 136 power cuts, 71 kills, 64 partitions, 41 pauses, 26 resets, 107 damaged files, 23 restores of hot copies and 3 wipes. 69 boots had a clock from two hours slow to 400 days fast.
Nodes took 265 forks and 278 snapshots, and 149 steps were cut off. The checker found all seven errors that were planted in one record.

## The promises

| promise | result |
| --- | --- |
| What is acknowledged survives, and reaches every node. | Held, where its node kept its disk. |
| Nothing invalid is acknowledged, and no valid payment gets a final refusal, whatever the clock. | Held. 2,001 were refused for their date or signature. |
| No id comes twice in a pool's log, and only a loss begins a new one. | Held, in 1.1 million entries. |
| A step that got `200` is on disk. | Held. |
| After any other answer, nothing has changed. | **Broken**: the second find. |
| A lookup is of one whole step, with the right `height` and `final`. Only a block's `time` expires a payment. | Held, in 468,011 lookups. Those between a loss and the node's next answer to the chain were not judged. |
| A gateway's `state` is true. | **Broken**: the first find. |
| A cursor gives every later event once. `unknown-cursor` comes only after a loss. | Held, in 1.5 million events, and through 12 upgrades. |
| A stream that is up to date has every sale of the node's blocks, each in its present state. | Held, at 11,705 pages. |
| `pledged` comes once, and the payment is confirmed. | Held for 34,097. Not judged if it expired while the chain halted, or a fork changed an earlier nonce. |
| A maker drafts each pledge, and no rival of a mark. | Held in 249 drafts, through power cuts, resets and damage to one copy of its marks. |
| A full pool takes the rivals of its entries. | Held. All six nodes flagged all 100 pairs, also after power cuts. Each had filled only after the heal. |
| Everybody is answered within a second of a leap. | Held in that one run. The slowest of 652 requests took 0.48 s. |

In one network the recorder's own feeder left a node without blocks for its last minute.
Two rules of the checker were too strict at first, and now follow the documents. An expired sale gets `replaced` only for two hours. After damage, an own payment that has expired may get `404` with `"outcome": "unknown"`.

## Finds

1. **A gateway says `seen` in the middle of a step, of a payment that is confirmed before and after it.** Confirm 3,000 payments, post a fork that confirms them again, and poll `/v1/ids`.
   It showed in each of six forks, for up to 0.6 s, and in the first snapshot after an upgrade. `GET /v1/transactions/ID` said `confirmed` throughout.
   The gateway's lists read the pool's entry, and not the ledger's spends. It is [cured since](../wrong-answers.md), as W55.
2. **A stopping node refused a step that it then had. Cured since.** Stall its disk, post a step, send `SIGTERM`, and let the disk go on. Ten of ten got `503 queue-full`, and had the block after the restart.
   The records have eight more. A feeder that reads again comes to no harm. The cure came after this check, and has a test of its own.

After an upgrade, each addition of keys that were not `fresh` gave a watch `late-key`, though no payment had expired. That hid nothing, and [is cured](../upgrades-and-resets.md#a-needless-late-key).

## The soak plans

These were the first runs since their judges were ported, on seed 1 where a plan takes one.

| plan | result |
| --- | --- |
| `soak.py`: `batches`, `restore`, `disks`, `full`, `repeats` | Held. |
| `soak.py aside` | Six payments got `queue-full` in one instant, at three nodes, on busy cores. That is a lead, and is not traced. |
| `processor`, `rolling` | Held. |
| `verdicts`: `forks`, `clocks`, `sleeps`, `upgrade` | Each failed, for the errors of the port below. `upgrade` also made the first find. With those mended, the records of `clocks` and `sleeps` and a new `upgrade` held. `forks` was not run again. |
| `timed.py failures` | Failed: at two wiped nodes a new watch had no `late-watch`. Probably it was made before the first step, which the judge does not allow for. Of 30 watches that raced a first step, all had every sale, and 13 had no gap. The judge is unchanged. |
| `day 2 --grace 2` | Failed only for 22 refusals with `queue-full`, of 18,534 acknowledged, on busy cores at 40 times the speed. That too is a lead. |

The errors of the port were three:

- The judge wanted the gaps from before a reset, which now takes the events with it.
- It expired payments by the clock, and not by the node's newest block. So it also refused `ledger-behind` for a rival that only the clock had expired.
- The recorder's reset left the ledger of an old release in place.

## Not checked

Deadlines, since the machine was busy. Live streams, removed keys, damage to the outbox, and whatever takes 70 minutes of running. Rosters that change, hostile peers, privacy and the network `lark`.
The soak plans that are not named above, `cold` among them.

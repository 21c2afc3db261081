# The ninth check

This checks the new requests from outside: gateways and light wallets, fees, replacements, watches, best blocks and lookups.
Its author wrote none of that code, but did write the mends below. The machine was overloaded throughout, so **nothing here judges speed**: a payment had only to arrive by the end of its run.
[The seventh check](seventh.md) lists the older promises that `verdicts` also judges in each run.

## Runs

[The recorders](../../tests/soak/README.md) are `verdicts`, `cold` and `rolling`. A run of `wallets` has about 17,000 payments, of which 5,000 go by gateways, with 40 faults and 500 killed commands.

| commit | runs | result |
| --- | --- | --- |
| `3002e213` | Verdicts `upgrade` 19001, before it knew the new requests | held |
| `3002e213` | Verdicts `wallets` 1 and 19011, `steps` 19012, `clocks` 19002, `sleeps` 19003 | finds 1 to 4 |
| drafts of `952937ff` | Verdicts `wallets` 19021, `steps` 19022, `clocks` 19023, `upgrade` 19024 | find 6, and faults of the judge |
| `952937ff` | Verdicts `wallets` 19031, and Rolling 19041 | held |
| `952937ff`, with a planted fault | Verdicts `wallets` 19032. A gateway does not restore its wallets' payments at its start. | Caught: 19 open payments were in no pool. Also find 5. |
| `952937ff` | Cold `quiet` 19042, twice | No wrong answer, but neither finished: one node lacked the last fork after 120 s. |
| `600d5ee9`, with find 5 mended | Verdicts `wallets` 19051, `upgrade` 19052 and `clocks` 19054, and Rolling 19053 | held, once the judge knew that a snapshot too sets payments aside |
| the same | Cold `quiet` 19042, changed to ask nothing of a node that is over three blocks behind | held |

Cold gives a node no block while it awaits an answer, and between two branches a rival's answer awaits a block. That probably slowed it, since the late node was mostly idle. The change weakens Cold, and was not kept.

## Finds

| find | what | now |
| --- | --- | --- |
| 1 | A payee's cursor at a gateway passed a payment while that was set aside. It never came, even once confirmed, and there was no gap. After a reset of the ledger, that hid hundreds. | mended |
| 2 | A gateway that started with a fast clock never listed what the blocks' time then brought back. | mended |
| 3 | Just as a clock was put right, `pending_nonce` and `available` left out payments in the pool. | mended |
| 4 | A replacement that was sent again after a power cut got `409`, though it was on its way. | [Mended since](../bugs/counting-a-nonces-spends.md). Evidence of the replacement gave that answer in a unit test. The run does not prove that this was its cause. |
| 5 | An own payment that a block had left unaffordable counted as its own rival, so it could not be bumped or cancelled. | mended |
| 6 | A node that has just started with a clock 15 minutes fast takes a third spend, if it thinks that an earlier one has expired. Pools then differ on that nonce. | Mended since, if blocks carry their time. Otherwise it is [a limit](../../docs/limits.md#the-promises). |

The judge was corrected as it ran. It no longer wants a witness for `seen` at a node where another's stem ended, and it excuses find 6.
It allows `queue-full` for 10 s after a clock's step, as the known issues do. A gateway may leave out a payment whose nonce a snapshot spent, and list again one that was set aside.

## The promises

| promise | result |
| --- | --- |
| A gateway's `202` outlasts power cuts and partitions: the payment reaches every pool, with no repeat. | held |
| A gateway lists each payment of its pool and no stem, with the state that its blocks give. | finds 1 and 2 |
| A replacement needs twice the fee, and is as durable as any payment. A third spend is refused, also after a restart. What was refused is in no pool. | finds 4 to 6 |
| `wallet pay`, `bump` and `cancel` never pay twice or sign a third spend, at a node or through gateways, however they are killed. `cancel` succeeds only after a block. | held |
| `pending_nonce` and `available` count the unsettled payments. `suggested` is at least `min_fee`. | find 3 |
| `best` could be confirmed at its `height`, fits its size, has the best first, and leaves out nothing that could come next. | held |
| `lookup` finds what the pool has and no stem, in the order given. | held |
| A watch keeps its keys and cursors, and each sale's last event is true. `from_height` gives every sale that is open or settled above it. | held |
| `safe` follows `covered`, at least 10 s after the payment, and never beside a rival in the pool. | held |
| An upgrade from `185ce3b3`, node by node under load, loses no acknowledged payment, cursor or wallet's nonce. | held |

## Not checked

Deadlines, lag, privacy, Tor, lying gateways, limits on callers, long polls, the two clients, removing a watch's keys, and how good the suggested fee is.
Nothing ran for the 71 minutes after which own records are given up, so no fork revived one. Only Rolling has first hops that discovery finds.

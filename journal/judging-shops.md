# Judging what a shop is promised

A shop has three promises: no silent rival, no missed sale and no stale answer. The lab could test none of them. Its chain never
reorganised, its cheats never raced, and it read only pools. [docs/stand-in-chain.md](../docs/stand-in-chain.md) has the new keys and rules.

## Choices

| problem | choice, and why |
| --- | --- |
| What to judge | What a node tells its shop, held against the plan and the chain's own record. The judge shares no code with the node's rule for `covered`, so they can't share a mistake. |
| The plan's nonces had gaps, so no payment could be covered | With the chain's ledger, each payer's nonces count up from 0. Runs on an open ledger sign the same bytes as before. |
| Which payments can't both be confirmed | Those with one nonce, and those that overspend even with the cheapest signed spend of every other nonce below them. This depends on the plan alone. |
| "Nodes are taken to have the same blocks" | A rival's clock ends at a block that chooses between that payer's spends or undoes one. A block that only confirms their common run does not end it. |
| A quick chain is needed to miss sales, and it ends every rival's clock | `races_last` keeps only the racing payments open. |
| Reorganisations in a timetable that assumed one chain | Blocks are numbered in the order made, and nodes get all of them. A node that was away therefore also sees the dropped ones, which a real chain would spare it. |
| A gap must be reported, but every confirmed payment came from some pool | `unrelayed` confirms ids that no node was sent. |
| When a gap is wrong | If a holder was connected for the 10 s before it. A holder that returned a moment earlier can't have been asked. |
| The old judge let any unsettled spam excuse a refusal, so a pool filler could never break a promise | Its payments stop counting at the block that moves its money on. |

The check that every node learns of some conflict of a cheat (`conflict_unheard`) went with the promise that it tested.

## Can the checks fail?

`tests/judge/shops_test.cpp` stands on both sides of each rule. Three bugs are in `tests/planted`, and two more were tried by hand.

| bug | violation | `swarm --shops`, seeds 1..100 that fail | testnet, with the bug and without |
| --- | --- | --- | --- |
| `limits-hide-rivals` | `silent_rival` | 21 | 9 and 0 |
| `skip-missed-sales` | `missed_sale` | 21 | 58 and 0 |
| `stay-replaced` | `stale_answer` | 17 | 553 and 0 |
| a gap is reported before any peer is asked | `needless_gap` | 39 | not run |
| no catch-up after a reorganisation | `lost` | **0**, and 0 of 400 with `reorg_wait` | not run |

The last one is a blind spot. The likely reason is that a node has already fetched whatever a block confirmed by the time it is dropped.
Only a made-up run shows that this rule can fail.

Before nodes fetched confirmed payments, 42 of the first 150 seeds had a `missed_sale`. At `c938cf8` the simulated node remembered its missed payments
across a restart and the real one did not yet, and the testnet reported 131 missed sales.

## Figures

Times are p50 / p99 / max in seconds, from one run each on a busy machine.

| run | result |
| --- | --- |
| `swarm --shops --seeds 1..10000`, at `4ce07b5` | None broke a shop's promise. 144,507 payments were covered beside a rival, 1.2 million sales were shown after their block, and 23 million answers were taken back. Four seeds broke something else: see below. It took 54 CPU-minutes. |
| `swarm --shops --seeds 10001..12500`, at `6ca6515` | No violation. |
| `testnet scenarios/shops.toml`, seeds 1 to 10, at `63b07fd` | No violation. |
| `bursts.toml`, 1,400 simulated nodes | Covered in 1.31 / 1.80 / 2.17. |
| the same on 40 real nodes, at 200 a second | Covered in 1.20 / 1.70 / 2.40. |
| `double-spend.toml`, 1,400 simulated nodes | Covered in 0.79 / 1.72 / 3.98, and the alert in 0.93 / 1.70 / 2.11. |
| `overspenders.toml` | No violation. Covered in 0.69 / **3.98** / 6.13, under 200,000 cheating payments and beside a partition. |
| `pool-filler.toml`, at `c938cf8` | All 17,853 payments acknowledged, though a pool took 4.1 million of the attacker's. It takes 8 CPU-minutes and 9 GiB. |
| its first 300 s, before unaffordable payments were set aside | 1,496 of 3,023 refused, from 142 s on. |

Two of the four seeds were the lab's mistakes, and are fixed. The other two replay at `63b07fd`:

- **5457.** A hostile peer replays one stem on many links, and the node forwards it once for each. The judge allowed eight on a link, and expects such copies since `2604a87`.
- **9983**, still open. A home node on a 1 Mbit/s link gets 38 payments late after a power loss. It takes both a flooder and a backlog of funded spam.

## Wrong guesses

- **That racing two wallets is enough.** In a small network the first rival to fluff is everywhere before the second leaves its stem.
  `limits-hide-rivals` gave 2 violations from 60 accounts, and 1 once they also spent their last coin. With a partition it gave 15. So the swarm adds one to 40% of its races.
- **That a body sent twice on a link is always a duplicate.** A node may hand one on while it waits for witnesses, decline it after a block, and
  fetch it again. It was never in that pool, so the promise does not call it a duplicate. That was 5 of the first 2,000 seeds, and later seed 2789.
- **That a third spend is always wrong.** A block can set the first two aside, and the third may then be the one that is covered elsewhere (18 of 1,200 seeds).
- **That a refusal can be judged from the pool's stream.** A wipe 40 ms later hid the deliveries that had put the payer at its cap (seed 509).
- **That ten reorganisations must hit something.** `stay-replaced` was missed twice on the testnet. In the second run no reorganisation left a replaced payment open.
  The scenario now has twice the load and more reorganisations, and six simulated seeds of six catch the bug.
- **That a connection's number is unique.** Each end counted by its own sequence, so in seed 2942 a stale frame passed for one on a link still being dialled.

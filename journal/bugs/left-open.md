# What is left open

**Found by.** A reading of the documents and the journal at `a106f72f`, which listed 138 ways in which the relay fails. The known issues had 52 of them. Many others stood only among the limits.

[The known issues](../../docs/known-issues.md) now list the open ones. A case stays among [the limits](../../docs/limits.md) only if no fix is possible.
[The store's](left-open-in-the-store.md) have a page of their own, and most others are at the end of the page of the fix that they outlasted.
The cures that this page once listed as written but not applied are all in the tree.

## Wrong clocks, now that blocks carry their time

Nine bugs were put down to wrong clocks, nearly all with blocks that have no `time`. With dated blocks, what is left is the time between a start and the node's first or third block.

| bug | with dated blocks | test |
| --- | --- | --- |
| A slow clock acknowledges an expired payment | Only before the first block, if the clock also stood still while the node was down | `test_a_start_with_a_slow_clock…` |
| A fast clock acknowledges what no peer takes, refuses good payments, and calls them expired | Only before the third block | `test_a_start_with_a_fast_clock…` |
| Wrong answers for 0.15 s after a very fast clock is put back | Not shown, by asking at once after three kinds of leap. The soak that found it was not rerun. | `test_a_leap_under_a_running_node…` |
| Evidence stops at the only node between two parts | A shop's count reached 18 s in the 20 s for which that node, with a fast clock, had no block. With blocks it stayed under 10 s. | `DatedBridge`, `NoShopShipsWhile…` |
| A fast clock closes the pool | Only if no block comes for the whole probation | `test_a_clock_that_stays_fast…`, `test_a_fast_start_whose_chain…` |
| A reader passes hidden entries; a third spend is taken; expired payments are sent again | Older tests show that these hold, also just after a start. | tests/process/test_chain_time.py, `Safekeeping.AClockThatFallsBehind…` |

One rule might cure the rest, and was not tried: on a dated chain, answer `503` and vouch for nothing until blocks have borne out the clock. Each start would then cost wallets three blocks.

**Queued evidence needs no undated blocks.** A clock that is 50 s slow is too little off for blocks to overrule it. Behind 14,000 funded rivals, a shop's count passed 10 s.

## What did not show

- A false gap while fresh payments fill a shop's line, with one peer at six speeds from 6 to 24 kB/s. That is now an ordinary test. A slow sole holder caused one only beside other peers that denied the payments.
- A needless gap after a restart with an empty book. A node with no peer now reports none: `Gaps.ANodeWithNoPeerReportsNone…`.
- A node that [lacks the last fork after 120 s](../outside-checks/ninth.md). Cold `quiet` 19042 held with its recorder unchanged, in one run on three busy cores.
- A wallet that waits over a second. On those cores it waited 0.09 s at worst in `bench/full_pool.py`, which rolls back 350,000 ids. While blocks made ten million accounts it waited 0.2 s. A rollback of millions was not run.
  Each account took 67 to 84 bytes, and a start with them 15 s and briefly 1.1 GiB. A stop during a block of 245 MB took 2 s. Each figure is from one run.
- A slow stop or rollback, in a second try that was meant to give each an expected failure. A stop took 1.2 s during a snapshot of 2 million accounts, and 1.1 s at the end of one of 10 million in parts.
  No wallet waited 0.1 s during a fork that dropped 10 million ids, though the pool held none of them.
- [A ban by a hop of `a106f72f`](banned-for-a-strangers-stems.md), with 36,000 and then 72,000 fresh stems from twelve strangers, by `--connect`. The script that first showed it is gone.
- Seeds 9089, 18906 and 12326 of the shops' swarm, which were once late.

One case is no bug. After an upgrade, a sale that an older version called `replaced` by a guess [is open again](../migrations.md). That takes back an answer which had no proof.

Nor is it one that a node never gets a payment which an incomplete snapshot skips. An outside check at `54622ff0` flagged 106 deliveries of payments that a block had settled first.
Its recorder was run again at `5c9411d8`, and flagged 23 of 354,429. Each had been confirmed in a block that the node got only inside an incomplete snapshot, which did not list it. The first 106 were not traced.
[The promises](../../docs/interfaces.md) say: "Promises 1 and 2 end for a transaction when it expires or the chain settles it". No open payment was missing at the end, and no sale without a gap.

## The slow expected failures

CI does not run `tests/known_issues/slow*.py`, so their marks had gone stale. At `bb874170`, 64 of the 83 tests were run, and 12 of them failed.
That took in every simulated one, and five on real nodes. **The other 19 were not run**, so their marks may be stale too. They are the tests on real nodes that use the switch of `tests/soak`.

| run | now | at `af0fb78d` | what was done |
| --- | --- | --- | --- |
| `longer-route` 7402, a new pin | **1.5% are refused** | Passes | Expected to fail |
| `--uploads` 4135 | **10 payments miss the 30 s**, and 160 are late | 146 are late | The mark names both. |
| `--uploads` 64000121 | 99 are late, besides the refusals | 13 are late | The mark names both. |
| `--shops` 62019440, an ordinary test | One needless refusal | Two | Expected to fail |
| `--shops --edges` 61003582 | Only late | The same | 97301385 now shows the missed 30 s. |
| `--uploads --lines` 71132 | Drops no peer | The same | Its scenario does with 3 seeds of 80, and did with 6 of 40. Seed 41 is pinned. |
| `--shops --edges` 86002314 | Passes | Passes | Its scenario fails with 5 seeds of 60. Seed 20 is pinned. |
| `--shops` 62015105, `--uploads` 4238 | Pass | Pass | 85010058 and 4215 still fail in the same ways. |
| `crash-among-slow-links` | Passes | Not run again | One seed of six is late. Seed 5 is pinned. |
| `longer-route` 9201 | Passes | Late | 9213 is late at both commits, and is pinned. |
| 72000456, `--shops` 85002504 | Pass | Pass | Ordinary tests. The five other seeds that showed this bug pass too. |

The first three rows are regressions on their seeds. None is traced, and any change shifts a seed's draws, so they may be chance.
Of the `--uploads` seeds 4001 to 4150, only 4135 fails at either commit. With the seeds 1 to 12, its scenario is late once now, and never was before.
`longer-route` fails with 2 seeds of 27 now, and did with 3 of 12 of those, but none of the three had refusals.

Seed 97301908 has a new pin. Its `missed_sale` is [the judge's mistake](../many-seeds.md#left-open).

## Leads that nobody has confirmed

None has a test. [Three were traced later](../order-ids.md#the-three-leads-of-w40).

- A home node was [once found dead](silent-deaths.md) after a pause.
- [One soak](../outside-checks/tenth.md) had three misses by `lookup`, and four needless `queue-full`.
- A replaced payment was `seen` after a return to a branch over 70 minutes old, and a count stuck at 6 s: [the fifth](../outside-checks/fifth.md) and [the sixth check](../outside-checks/sixth.md).
- [An hour at 10,000 a second](../cold-entries.md) had 9,436 refusals. [Older runs across machines](../../results/cluster/README.md) broke deadlines under outages, and later ones did not.
- A wallet's second search for gateways may take one from the network group of an earlier one. Refusing it could leave a wallet whose gateway has moved with none.
- Attacks that were only read: [by outbound peers](../attack-outbound.md), [on budgets](../one-budget.md), [by silent strangers](silent-strangers.md) and [on quiet links](../attacks-on-quiet-links.md).

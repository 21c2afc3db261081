# The fifth check

This is the result for each promise on [the list](../../tests/promises/LIST.md) at `542497d6`, before the fixes that the finds below led to. Its seeds begin at 13001.
*The reproductions* are scripts for the bugs of `3fb37f5`. They, the model and the *extra plans* are not in the tree. The known issues were not run again.

The machine stood still for up to 19 s during `absence` 13013 and `clocks` 13014, so those runs say nothing about deadlines.
In two of the model's seven runs, a replaced payment was `seen` after the chain had gone back to a branch over 70 minutes old. That was put down to [the rule for snapshots](../../docs/chains/blocks.md), and not proved.

## Finds

| find | what | now |
| --- | --- | --- |
| 1 | [A repeat of a confirmed payment was charged twice](../bugs/confirmed-charged-twice.md) | mended |
| 2 | [An own payment was `seen` at a node with no peers](../bugs/seen-with-no-peer.md) | a known issue. Its fix was undone |
| 3 | [A dropped payment was called a conflict](../bugs/dropped-range-was-a-conflict.md), and [never spreads again](../bugs/dropped-never-returns.md) | the answer is mended. The rest is a known issue |
| 4 | [Payments from a fast clock held up valid ones](../bugs/far-dated-held-up-valid.md) | mended for a catch-up. The outbox is a known issue |
| 5 | [A confirmed own payment turned `replaced`](../bugs/replaced-after-a-spike.md) | mended |
| 6 | [Expired payments counted just after a start](../bugs/expired-spends-counted.md) | mended |
| 7 | [A network stayed collapsed after heavy loss, or longer routes](../bugs/longer-routes.md) | the collapse is mended. Late payments are among the known issues |
| 8 | In `uploads` 13004, one payment took just over 10 s to a public node with an upload of 1 Mbit/s, in both runs | not traced |
| 9 | [A crash in a fork turned a paid sale into a replaced one](../bugs/lower-snapshot.md) | mended |
| 10 | [After a reset of the ledger, a sale stayed `replaced`](../bugs/reset-kept-a-replacement.md) | mended |
| 11 | [A snapshot just after a sleep turned a paid sale into a replaced one](../bugs/replaced-after-a-sleep.md) | mended |
| 12 | [A wallet paid twice when it mixed two views of the chain](../bugs/wallet-mixed-two-views.md) | mended |

## After the fixes

Part of the check was repeated at `b457c1c7`, before the last few fixes. Soak `batches` 13303, `restore` 13304 and `repeats` 13305 held, and so did outside `blackouts` 13316 and `proxied` 13308.
Five outside runs with a chain broke A5, through [a fix that was then undone](../bugs/replaced-under-a-slow-clock.md). Without it, `shops-mayhem` 13301 and `shops-blackouts` 13302 held.

## Results

| id | result |
| --- | --- |
| B1 | held: soak `batches` 13005, `disks` 13007; outside `shops-blackouts` 13022, `blackouts` 13029; the model; the reproductions |
| B2 | **broken**: see R4 and R6 |
| B3 | held: every clean run |
| B4 | held: soak `full` 13009; outside `fees` 13024; extra plan `small_pools` 13043 |
| B5 | **broken** (known; simulator): rolling restarts. A partition, poisoning spies and combined spies held on their old seeds |
| B6 | as B1 to B5 |
| R1 | held: soak `batches` 13005, `disks` 13007; outside `shops-blackouts` 13022, `blackouts` 13029; the model; the reproductions |
| R2 | held: soak `batches` 13005, `disks` 13007; outside `shops-blackouts` 13022, `blackouts` 13029; the model; the reproductions |
| R3 | held: outside `shops-*` 13021, 13022, 13025, 13027; extra plan `overtaken` 13041 |
| R4 | **broken**: find 7 (after packet loss); find 8 (`uploads` 13004, 1 payment, twice); simulator seeds 121399, 616270 and `--shops` 707743, 707890, 708652, 7202779. Held in the other clean runs |
| R5 | **broken once, narrowly**: soak `peak` 13002 had 5 payments at up to 10.2 s, to a node that had just restarted. Its rerun held (9.9 s). Held: `thin_peak` 13001, extra plan `large` 13045 |
| R6 | **broken**: finds 7, 3 and 4. Held in the clean soak and outside runs |
| R7 | held: soak `batches` 13005, `disks` 13007; outside `shops-blackouts` 13022, `blackouts` 13029; the model; the reproductions |
| R8 | held: soak `cuts` 13010; outside `shops-split` 13025, `races-split` 13028. The known issue (a public node cut off alone) was not rerun |
| R9 | **broken** if the end of a lossy spell counts as a heal: find 7. Held after cuts: `cuts` 13010, `shops-split` 13025 |
| R10 | **broken** after a wrong clock: find 4. Held: `restore` 13006, `thin` 13003, extra plan `deep` 13042 |
| R11 | **broken**, marginally: find 8. Held: `thin` 13003, `thin_peak` 13001, a reproduction |
| R12 | held: soak `full` 13009; outside `fees` 13024; extra plan `small_pools` 13043 |
| R13 | held: every clean run |
| R14 | held: every clean run |
| R15 | held: every clean run |
| R16 | held: every clean run; `aside` 13008 |
| R17 | held: every clean run; a reproduction |
| R18 | held: soak `full` 13009; outside `fees` 13024; extra plan `small_pools` 13043 |
| R19 | **broken**: finds 1 and 6 (`unfunded`), find 3 (`conflict`). No other needless refusal in a clean run |
| R20 | held: suite |
| R21 | held: soak and outside runs with a chain; the model |
| R22 | **broken** (known; simulator): rolling restarts. A partition, poisoning spies and combined spies held on their old seeds |
| R23 | held: outside 13021-13029 (one attacker); the reproductions. The known issues were not rerun |
| R24 | held: outside 13021-13029 (one attacker); the reproductions. The known issues were not rerun |
| R25 | held: extra plans `deep` 13042, `overtaken` 13041; the model |
| R26 | held: suite; a reproduction. The known issue was not rerun |
| R27 | held: probe `links` 13035 |
| R28 | held: probe `links` 13035 |
| R29 | held: no node died; the reproductions. Bounds were not measured beyond those |
| R30 | held: the logs of the soak and model runs; a reproduction |
| R31 | in part: a reproduction held. The rest was not checked |
| R32 | held: outside 13021-13029; suite |
| S1 | held: soak and outside runs with a chain; the model |
| S2 | held: outside 13021-13029; suite |
| S3 | held: outside 13021-13029; suite |
| S4 | held: outside 13021-13029; suite |
| S5 | held: outside 13021-13029; suite |
| S6 | held: outside 13021-13029; suite |
| S7 | held: soak and outside runs with a chain; the model |
| S8 | held in every clean run, the model and a reproduction. Unclear in `absence` 13013: 106 sales at up to 30.8 s, across a stall of the machine |
| S9 | held: probe `snapshots` 13031; outside `shops-*`; the model. The known issues were not rerun |
| S10 | held: every clean run with a chain |
| S11 | held in the runs. **Broken** by find 10 |
| S12 | held: outside `shops-*`; soak `repeats` 13011; the reproductions |
| S13 | held: soak and outside runs with a chain; the model |
| S14 | held: soak and outside runs with a chain; the model |
| S15 | held: `restore` 13006; a reproduction |
| S16 | `ledger-reset` held: `disks` 13007, the model. `too-old` not checked |
| S17 | held: soak and outside runs with a chain; the model |
| S18 | held: soak and outside runs with a chain; the model |
| S19 | held: soak and outside runs with a chain; the model |
| S20 | held: soak and outside runs with a chain; the model |
| S21 | held: the model |
| S22 | held in the runs. **Broken** by finds 9 and 11 |
| S23 | held: `aside` 13008; a reproduction. See find 3 |
| C1 | held: soak `batches` 13005, `disks` 13007; outside `shops-blackouts` 13022, `blackouts` 13029; the model; the reproductions |
| C2 | held: soak and outside runs with a chain; the model |
| C3 | held: soak and outside runs with a chain; the model |
| C4 | held: outside 13021-13029; suite |
| C5 | held: probe `snapshots` 13031; the model |
| C6 | held: `disks` 13007, `deep` 13042, the model |
| C7 | held: suite |
| C8 | held: outside 13021-13029; suite |
| C9 | **broken**: finds 1 and 6 (`unfunded`), find 3 (`conflict`). No other needless refusal in a clean run |
| C10 | held: outside 13021-13029; suite |
| A1 | held at the node that acknowledged: `repeats` 13011, the model. At another node see find 3 |
| A2 | held: outside 13021-13029; suite |
| A3 | **broken**: find 3 |
| A4 | **broken** by find 1 (a result depends on the payment before it). Otherwise held: `batches` 13005 |
| A5 | **broken**: find 5 (`confirmed` turns `replaced`) |
| A6 | **broken**: find 2 |
| A7 | held: suite |
| A8 | held: every clean run |
| A9 | held: outside 13021-13029; suite |
| A10 | held: outside `shops-*`; `restore` 13006, `cuts` 13010. One A10 flag in `clocks` 13014, a run with machine stalls, is not traced |
| A11 | held: outside `shops-*`; `restore` 13006, `cuts` 13010. One A10 flag in `clocks` 13014, a run with machine stalls, is not traced |
| A12 | held: outside `shops-*`; `restore` 13006, `cuts` 13010. One A10 flag in `clocks` 13014, a run with machine stalls, is not traced |
| A13 | **broken**: find 7. Held at the end of every other run |
| A14 | held: probe `health` 13034 |
| A15 | held: suite |
| A16 | held: suite |
| A17 | held: outside `fees` 13024 |
| A18 | held: `abused` 13012; suite; the reproductions |
| O1 | held: every clean run; a reproduction |
| O2 | held: `batches` 13005; suite; a reproduction |
| O3 | held: `disks` 13007; suite |
| O4 | held: probe `damage` 13033 |
| O5 | held: suite |
| O6 | held: suite |
| O7 | held: outside `orphaned` 13026 |
| O8 | held: soak `cuts` 13010; outside `shops-split` 13025, `races-split` 13028. The known issue (a public node cut off alone) was not rerun |
| O9 | held: `restore` 13006 |
| O10 | held: probe `leaps` 13032, 13051-13055; `clocks` 13014 |
| O11 | **broken** (late, nothing lost): find 4; probe `leaps` 13032 |
| O12 | held: suite; `repeats` 13011. `clocks` 13014 had no refusal, but its deadlines are no evidence |
| O13 | in part: a reproduction held. The 4 GiB was not measured |
| O14 | held: suite |
| O15 | not checked |
| O16 | held: suite |
| T1 | held: outside `proxied` 13023; probe `circuits` 13036 |
| T2 | not checked |
| T3 | held: outside `proxied` 13023; probe `circuits` 13036 |
| T4 | held: outside `proxied` 13023; probe `circuits` 13036 |
| T5 | held: probe `circuits` 13036; a reproduction |
| T6 | held for circuits: probe `circuits` 13036. Lying seeds not checked |
| T7 | held: suite |
| L1 | only the reproductions, which held |
| L2 | not checked |
| L3 | only the reproductions, which held |
| L4 | the reproductions held. **Broken** by find 12 |
| L5 | only a reproduction, which held |
| L6 | the reproductions held. **Broken** by find 12 |
| L7 | not checked |
| L8 | not checked |
| L9 | not checked |

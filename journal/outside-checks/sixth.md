# The sixth check

This is the result for each promise on [the list](../../tests/promises/LIST.md) at `9aecbae1`. Its seeds begin at 14001.
*The reproductions* are 61 scripts for the bugs of `3fb37f5`, all of which held. One needed a longer wait, and one a second try, to be set up. Their simulator lines and the heaviest scripts were not run.
*Known* means that the README or [the journal](../bugs/left-open.md) already listed the bug. It was shown again on real nodes, unless the row says *simulator* or *unit test*.
The 52 known issues in C++, the 16 quick simulated ones and 7 slow simulated ones all still fail as expected.
*Process tests* are 182 of tests/process, for clients, examples, wallets, events, proxies, the lab and embedding.
The reproductions, the model, the *extra plans* and the *extra checks* are not in the tree.

The machine was busy, and runs shared their cores. `peak` 14002 and `thin_peak` 14001 were very late on three cores, and so was the extra plan `refill` 14501 on two. The results below are of their reruns on more cores.
`absence` 14013 hit its time limit and gave no result. The extra plan `mix` 14101 first ran with a fault in its own set-up, so only its rerun below counts.

## Finds

| find | what | now |
| --- | --- | --- |
| 1 | A node acknowledges 48,000 payments while it is cut off. For up to 15 s after the heal its wallets get `queue-full`, on lines with no cap, in all 7 runs. Fresh payments took up to 15 s in two of them. With 24,000 a few were refused, and with 12,000 none | [a known issue](../bugs/own-backlog.md) |
| 2 | In `thin_peak` 14001, some payments of a home node whose download can't carry the spike, and whose upload is 1 Mbit/s, took over 10 s to other nodes | seen again on [the final code](#on-the-final-code), and now [a known issue](../bugs/thin-sender-in-a-spike.md) |
| 3 | In `clocks` 14014, with clocks up to 8 minutes apart, 129 deliveries were late, and one count stood at 6 s at the end | seen again on [the final code](#on-the-final-code), and now [a known issue](../bugs/late-between-wrong-clocks.md). The check of `3fb37f5` saw such late payments too. Two runs with such clocks and no faults held |

## After later fixes

Part of the check was repeated at `34236381`. Outside `shops-mayhem` 14071 held, and so did the extra plans `deep` 14051 and `mix` 14101, and the model on 14072.
The wrong `409` for a repeated block (C2) and the needless gap at a closed pool (S10) were gone. Find 1 was still there. The other known issues were not run again.

## On the final code

Part of the check was repeated at `a6d538a3`, with seeds from 15001. The node has not changed since. The cure of find 6 came later, in `wallet watch`, and so did [one in the TypeScript client](../bugs/abort-lost-in-node-18.md).
The machine was busy again. In the results below, **Final** marks what these runs showed. A row without it was not checked again.

| runs | result |
| --- | --- |
| Outside `shops-mayhem` 15021, `shops-blackouts` 15022, `proxied` 15023, `fees` 15024, `shops-split` 15025, `orphaned` 15026, `shops-freezes` 15027, `spike` 15028, `blackouts` 15029, `chain-mayhem` 15030, `shops-flicker` 15037, `alerts` 15039, `shops-syndicate` 15040 | held |
| Outside `spam` 15038 | failed: find 5 |
| Probes `snapshots`, `leaps`, `damage`, `health`, `links` and `circuits`, 15031 to 15036 | held |
| Soak `aside` 15008, `disks` 15007 | held. `disks` first ran on two cores, where three answers took just over 1 s. Its rerun on five held |
| Extra plans `deep` 15051, `mix` 15052, 15053; the model 15061, 15062 | held |
| 89 process tests, of wallets, examples and reorganisations | passed |
| A fuzzer of both wallets, with lost answers, forks and restarts, 15101 to 15104 | no order was paid twice. The command-line wallet was never stuck |
| Soak `absence` 15013, on three cores | failed: find 4, and the known public node that is cut off alone. Ten other deliveries of that node's payments were late |
| Extra plan `away` 15014: one node of nine is down for 405 s | held. It had the open payments in 7 s, and all its sales within 24 s |
| Soak `thin_peak` 14001 and `clocks` 14014, again | failed again: finds 2 and 3 |

The extra check `events` could not be set up. Some runs used a copy of the judge that filters one list lazily, which is faster.

**Find 2 is narrowed.** The home node's wallets send a tenth of the spike, which is about 0.7 of its 1 Mbit/s. Its late payments took 6 to 9 s to reach any pool at all.
This time 25 deliveries also took just over 30 s, and 145 from other senders were late. With five nodes (15015), only that node's payments were late.
That fits the known issue, but does not prove it. The control with a wider upload was short of CPU, and other senders were late in it.

**Find 3 is narrowed.** 41 payments were late, and took up to 13.2 s. All came from the node with the slowest clock, and were to live six minutes.
Five or six of the ten public nodes called them expired. They reached a first pool only after 6.5 s, and spread slowly from there. No other payment was late, and no count was too low.

| find | what | now |
| --- | --- | --- |
| 4 | In `absence` 15013 two nodes were away for 405 s, and came back 16 s apart. Their shops saw sales over a minute and up to 43 s after their return | [a known issue](../bugs/sales-late-after-a-long-absence.md), from one run. Its cores were full at the time. `away` held, with 6 s to spare, so a longer absence may not |
| 5 | In `spam` 15038 a pool held about 70 more of a flooder's payments than the checker allows | [the checker was wrong](../bugs/checker-held-a-lagging-ledger-to-the-cap.md), and is mended. The run then held |
| 6 | `wallet watch` shows a sale under a fast clock, and the clock is put right. The node loses its folder before that time comes. The watch then misses new sales | [mended](../bugs/watch-after-a-wipe.md) afterwards. It showed in 3 runs of 3, and its script now passes |

### Half an hour

Four public and two home nodes took 400 payments a second for 30 minutes, on five cores, with seed 15001. Payments lived 6, 10 or 15 minutes, and three payers in ten were never confirmed.
A block came every 2 s, and one in twenty was a reorganisation. There were 36 crashes, stops, pauses and cuts, of up to 25 s. The data was in memory, and no power was cut.
Wallets sent 177,400 unfunded or forged payments, and a double spend a second. A stranger sent one node 160,810 more over the peer protocol. Hostile HTTP clients came every four minutes.

**No promise was broken.** Nodes gave 737,371 acknowledgements, and no `503`. The slowest fresh payment took 5.5 s.

| memory / disk, in MiB, at minute | 5 | 10 | 15 | 20 | 25 | 30 |
| --- | --- | --- | --- | --- | --- | --- |
| public, never restarted | 57 / 52 | 79 / 100 | 75 / 149 | 76 / 175 | 82 / 192 | 90 / 212 |
| public, restarted | 57 / 53 | 67 / 99 | 80 / 149 | 88 / 197 | 99 / 246 | 112 / 299 |
| public, restarted | 57 / 52 | 66 / 99 | 79 / 148 | 87 / 197 | 98 / 246 | 104 / 298 |
| public, restarted | 56 / 52 | 66 / 100 | 77 / 149 | 64 / 198 | 100 / 247 | 106 / 300 |
| home, never restarted | 37 / 52 | 60 / 100 | 57 / 149 | 65 / 175 | 69 / 192 | 71 / 212 |
| home, restarted | 36 / 52 | 47 / 100 | 58 / 149 | 67 / 198 | 78 / 247 | 87 / 299 |

**Only the pool levelled off.** Open payments stood at about 76,000 from minute 14. The pool's files stood at about 113 MiB from minute 17, at the node where they were measured, which never restarted.
The two nodes that never restarted then grew by 3 to 4 MiB of disk a minute, for the ledger, own payments and events. Their memory grew by about 1 MiB a minute.
The four that restarted went on at 10 MiB of disk a minute, and about 2 MiB of memory. For 70 minutes after a start a node keeps expired payments, in case its clock is wrong.
All this is far inside the documented 5 GiB. But half an hour is too short to show that the totals level off, or to rule out a slow leak.

## Results

| id | result |
| --- | --- |
| B1 | held: soak `batches` 14005, `disks` 14007; outside `shops-blackouts` 14022, `blackouts` 14029; the model 14061, 14062; the reproductions. **Final:** held in the half hour, `disks` 15007, `blackouts` 15029 and `shops-blackouts` 15022 |
| B2 | **broken**: see R4 and R6 |
| B3 | held: every run. **Final:** held in the half hour and the outside runs |
| B4 | held: soak `full` 14009; outside `fees` 14024. **Final:** held in `fees` 15024 |
| B5 | **broken** (known; simulator): combined spies, insisting spies, rolling restarts and senders' own restarts. No fresh seed was run |
| B6 | as B1 to B5 |
| R1 | held: soak `batches` 14005, `disks` 14007; outside `shops-blackouts` 14022, `blackouts` 14029; the model 14061, 14062; the reproductions. **Final:** held in the half hour, `disks` 15007, `blackouts` 15029 and `shops-blackouts` 15022 |
| R2 | held: soak `batches` 14005, `disks` 14007; outside `shops-blackouts` 14022, `blackouts` 14029; the model 14061, 14062; the reproductions. **Final:** held in the half hour, `disks` 15007, `blackouts` 15029 and `shops-blackouts` 15022 |
| R3 | held: outside `shops-*` 14021, 14022, 14025, 14027; the model. **Final:** held in the half hour and the outside runs |
| R4 | **broken**: finds 1 and 3. Known: after packet loss (11.9 s), an upload that falls to 0.7 Mbit/s, a return to a thin line (17.9 s). In the simulator, 20 of 600 seeds of `swarm --uploads` had late payments or needless refusals. Held: soak `thin` 14003, `uploads` 14004 and the other plans; extra plans `mix` 14102, 14103, `sparse` 14201-14203, `stutter` 14301; 600 seeds each of `swarm`, `--shops` and `--shops --edges`. **Final:** still broken, see finds 2 and 3. Held in the half hour |
| R5 | **broken**: find 2; known (simulator), a crash among slow links. Held: soak `peak` 14002 (7.9 s). **Final:** find 2 is still there |
| R6 | **broken** (known): a dropped payment never spreads again, and see R8. Held in the soak and outside runs. **Final:** see find 2. Held in the half hour |
| R7 | held: soak `batches` 14005, `disks` 14007; outside `shops-blackouts` 14022, `blackouts` 14029; the model 14061, 14062; the reproductions. **Final:** held in the half hour, `disks` 15007, `blackouts` 15029 and `shops-blackouts` 15022 |
| R8 | **broken** (known): a public node that is cut off alone, in extra plan `hoard` 14401, 14402. Held: soak `cuts` 14010; outside `shops-split` 14025. **Final:** still broken, in `absence` 15013. Held in `shops-split` 15025 |
| R9 | held: soak `cuts` 14010; outside `shops-split` 14025. The backlog of find 1 took 21 s at most. **Final:** held in the half hour and `shops-split` 15025 |
| R10 | held: soak `restore` 14006, `thin` 14003; extra plan `refill` 14501, in which one home node refills four wiped public nodes (17 s). Absences of minutes were not checked. **Final:** held after 405 s away, in `away` 15014 |
| R11 | **broken** (known): the thin lines under R4. Held: `thin` 14003, `uploads` 14004 |
| R12 | held: soak `full` 14009; outside `fees` 14024. **Final:** held in `fees` 15024 |
| R13 | held: every run. **Final:** held in the half hour and the outside runs |
| R14 | held: every run. **Final:** held in the half hour and the outside runs |
| R15 | held: every run. **Final:** held in the half hour and the outside runs |
| R16 | held: every run. **Final:** held in the half hour and the outside runs |
| R17 | held: every run with enough cores; a reproduction. **Final:** held in the half hour, and in the other runs with enough cores |
| R18 | held: soak `full` 14009; outside `fees` 14024. **Final:** held in `fees` 15024 |
| R19 | **broken**: find 1; `swarm --uploads` (simulator). No other needless refusal in a run with enough cores. **Final:** no needless refusal in the half hour. Find 1 was not run again |
| R20 | held: suite |
| R21 | held: soak and outside runs with a chain; the model. **Final:** held in the half hour and the outside runs |
| R22 | **broken** (known; simulator): combined spies, insisting spies, rolling restarts and senders' own restarts. No fresh seed was run |
| R23 | held against one attacker: outside 14021-14027, 14029; the reproductions. **Broken** (known; unit tests): strangers with thousands of addresses, and floods |
| R24 | **broken** (known): after an echo on a thin upload, 2,946 of 6,000 payments were late. Held with two hostile peers: the outside runs |
| R25 | held: soak and outside runs with a chain; the model. **Final:** held in the half hour and the outside runs |
| R26 | held: suite; the reproductions. **Broken** (known; unit test): a replayed stem |
| R27 | held: probe `links` 14035. **Final:** held in `links` 15035 |
| R28 | held: probe `links` 14035. **Final:** held in `links` 15035 |
| R29 | no node died; the reproductions held. **Broken** (known; unit tests): accounts are never forgotten, and a stalled disk. Bounds were not measured. **Final:** no node died. See the half hour for memory and disk, and find 5 |
| R30 | held: the logs of the soak runs; the reproductions. **Broken** (known; unit test): a congested home node drops an honest peer. **Final:** held in the runs. The known issues were not run again |
| R31 | **broken** (known): one greedy peer on a thin line, 5.3 s. The 2 GB was not measured |
| R32 | held: outside 14021-14027, 14029; suite. **Final:** held in the half hour and the outside runs |
| S1 | held: soak and outside runs with a chain; the model. **Final:** held in the half hour and the outside runs |
| S2 | held: outside 14021-14027, 14029; suite. **Final:** held in the half hour and the outside runs |
| S3 | held: outside 14021-14027, 14029; suite. **Final:** held in the half hour and the outside runs |
| S4 | held: outside 14021-14027, 14029; suite. **Final:** held in the half hour and the outside runs |
| S5 | held: outside 14021-14027, 14029; suite. **Final:** held in the half hour and the outside runs |
| S6 | held, in that no count was too high: the outside runs; suite. One was too low: find 3. **Final:** no count was too high, and none too low in `clocks` 14014 |
| S7 | held: soak and outside runs with a chain; the model. **Broken** (known; unit test): a slow clock at the only node between two parts. **Final:** held in the runs. The known issues were not run again |
| S8 | held: soak and outside runs with a chain; the model; the reproductions. **Final:** **broken** in `absence` 15013, on full cores: find 4. Held in `away` 15014, the half hour and the outside runs |
| S9 | held: probe `snapshots` 14031; outside `shops-*`; the model. **Final:** held in the half hour and the outside runs |
| S10 | **broken** (known): a closed pool, and the second half of a split snapshot. Held in the runs. **Final:** held in the runs. The known issues were not run again |
| S11 | held: soak and outside runs with a chain; the model; the reproductions. **Final:** held in the half hour and the outside runs |
| S12 | held: outside `shops-*`; soak `repeats` 14011; the reproductions. See S7. **Final:** held in the half hour and the outside runs |
| S13 | held: soak and outside runs with a chain; the model. **Final:** held in the half hour and the outside runs |
| S14 | held: soak and outside runs with a chain; the model. **Final:** held in the half hour and the outside runs |
| S15 | held: `restore` 14006; a reproduction. **Final:** held in `deep` 15051 |
| S16 | `ledger-reset` held: `disks` 14007, the model. `too-old` not checked. **Final:** `ledger-reset` held in `disks` 15007 and `deep` 15051 |
| S17 | held: soak and outside runs with a chain; the model. **Final:** held in the half hour and the outside runs |
| S18 | held: soak and outside runs with a chain; the model. **Final:** held in the half hour and the outside runs |
| S19 | held: soak and outside runs with a chain; the model. **Final:** held in the half hour and the outside runs |
| S20 | held: soak and outside runs with a chain; the model. **Final:** held in the half hour and the outside runs |
| S21 | held: `clocks` 14014; the model 14062. **Final:** held in the half hour |
| S22 | **broken** (known): a snapshot under a clock that is far behind. Held in the runs |
| S23 | held: `aside` 14008; the reproductions. **Final:** held in `aside` 15008 |
| C1 | held: soak `batches` 14005, `disks` 14007; outside `shops-blackouts` 14022, `blackouts` 14029; the model 14061, 14062; the reproductions. **Final:** held in the half hour, `disks` 15007, `blackouts` 15029 and `shops-blackouts` 15022 |
| C2 | **broken** (known): a repeat without hashes, after a snapshot of one block, gets `409`. Held in the runs. **Final:** held in the runs. The known issue is mended |
| C3 | held: soak and outside runs with a chain; the model. **Final:** held in the half hour and the outside runs |
| C4 | held: outside 14021-14027, 14029; suite |
| C5 | held: probe `snapshots` 14031; the model. **Final:** held in `snapshots` 15031 |
| C6 | held: `disks` 14007; the model; a reproduction. **Final:** `ledger-reset` held in `disks` 15007 and `deep` 15051 |
| C7 | held: suite |
| C8 | held: outside 14021-14027, 14029; suite |
| C9 | held for funds and fees: the model; outside runs with a chain. For other refusals see R19. **Final:** held in `fees` 15024. See find 5 |
| C10 | held: outside 14021-14027, 14029; suite; a reproduction |
| A1 | held: `repeats` 14011; the model. **Final:** held in the half hour |
| A2 | held: outside 14021-14027, 14029; suite |
| A3 | held: the model; suite. **Broken** (known; unit test): just after a leap of the clock |
| A4 | held: `batches` 14005; extra check `forgeries` 14044 |
| A5 | **broken** (known): `confirmed` turns `expired`, a replaced sale stays `seen`, and see S22. Held in the runs. **Final:** held in the runs. The known issues were not run again |
| A6 | **broken** (known): `seen` at a node with no peers, after a dropped block |
| A7 | held: suite |
| A8 | held: every run. **Final:** held in the half hour and the outside runs |
| A9 | held: outside 14021-14027, 14029; suite |
| A10 | held: outside `shops-*`; soak `restore` 14006, `cuts` 14010, `clocks` 14014. **Final:** held in the half hour |
| A11 | held: outside `shops-*`; soak `restore` 14006, `cuts` 14010, `clocks` 14014 |
| A12 | held: outside `shops-*`; soak `restore` 14006, `cuts` 14010, `clocks` 14014 |
| A13 | held at the end of every soak run. **Final:** held in the half hour |
| A14 | held: probe `health` 14034. **Final:** held in `health` 15034 |
| A15 | held: suite |
| A16 | held: suite |
| A17 | held: outside `fees` 14024. **Final:** held in `fees` 15024 |
| A18 | held: `abused` 14012; suite; the reproductions. **Final:** held in the half hour |
| O1 | held: every run; a reproduction. **Final:** held in the half hour and the outside runs |
| O2 | held: `batches` 14005; suite; a reproduction. **Final:** held in the half hour |
| O3 | held: `disks` 14007; suite. **Final:** held in `disks` 15007 |
| O4 | held: probe `damage` 14033. **Final:** held in `damage` 15033 |
| O5 | held: suite |
| O6 | held: suite |
| O7 | held: outside `orphaned` 14026. **Final:** held in `orphaned` 15026 |
| O8 | held: soak `cuts` 14010; outside `shops-split` 14025 |
| O9 | held: `restore` 14006 |
| O10 | held: probe `leaps` 14032; `clocks` 14014; the model 14062. **Final:** held in `leaps` 15032 |
| O11 | held: probe `leaps` 14032; a reproduction. **Broken** (known; unit tests): a flood under a fast clock, and far-dated payments in the outbox. **Final:** held in `leaps` 15032 |
| O12 | held, in that `clocks` 14014 had no wrong refusal. For its deadlines see find 3. **Final:** no wrong refusal in `clocks` 14014 |
| O13 | not checked. **Final:** at most 300 MiB after half an hour at the normal load. The bounds were not tried |
| O14 | held: suite |
| O15 | held: bench/full_pool.py, once, with 1.3 million payments (78 ms at worst) |
| O16 | held: suite |
| T1 | held: outside `proxied` 14023; probe `circuits` 14036; process tests. **Final:** held in `proxied` 15023 and `circuits` 15036 |
| T2 | held: extra check `unheard` 14046. At a public and a home node, after a restart, 120 own payments were treated like 120 unknown ones, by tally, request, offer, stem and rival. The check could not resolve differences in timing |
| T3 | held: outside `proxied` 14023; probe `circuits` 14036; process tests. **Final:** held in `proxied` 15023 and `circuits` 15036 |
| T4 | held: outside `proxied` 14023; probe `circuits` 14036. **Broken** (known; unit tests) when Tor is slow or has few recipients. **Final:** held in `proxied` 15023 and `circuits` 15036 |
| T5 | held: probe `circuits` 14036; a reproduction. **Final:** held in `circuits` 15036 |
| T6 | held for circuits: probe `circuits` 14036. Lying seeds were not checked on real nodes. **Final:** held in `circuits` 15036 |
| T7 | held: suite; process tests |
| L1 | only the process tests and the reproductions, which held |
| L2 | held: extra check `events` 14042. Both clients gave 8,041 events once and in order, through a proxy that cuts, and 13 crashes, power cuts, stops and pauses |
| L3 | only the process tests and the reproductions, which held |
| L4 | only the process tests and the reproductions, which held |
| L5 | only the process tests and the reproductions, which held |
| L6 | only the process tests and the reproductions, which held. **Final:** held in the wallets' fuzzer and the process tests |
| L7 | held: examples/stellar's tests; extra plan `embedded` 14045, on a chain built on the installed library; extra check `forgeries` 14044, with 200 payments against about 1,200 forgeries from strangers and wallets |
| L8 | held: extra check `layouts` 14043, with 60,000 payments in 20 random layouts on real nodes |
| L9 | held: in 250 random scenarios of `sim`, 55 of which broke a promise, the exit status agreed with the counts; process tests. Two clean runs of `testnet` exited with 0. The counts were not made again independently |

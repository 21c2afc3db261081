# The first four checks

These are the results for each promise on [the list](../../tests/promises/LIST.md). They are those of the fourth check, at `856c1bd`, unless they say *earlier*. Its seeds begin at 9901.
Between the third and the fourth, other experiments broke further promises, above all with snapshots, wrong clocks and full disks. [A table](#what-other-experiments-broke) says what became of each.
The recorders had seen none of those, so a run that holds does not rule out more of their kind.

## Results

| id | result |
| --- | --- |
| B1 | held: `batches` 9906; `shops-blackouts` 9921; probe `leaps` 9952; the model. It was broken after the third check, and is [mended](#what-other-experiments-broke) |
| B2 | see R4 and R6 |
| B3 | held in every run |
| B4 | held: `full` 9911; `fees` 9927 |
| B5 | not checked this time. Earlier: held on one seed each of spies (12.3%), black-holes (12.2%), dropping-spies (17.5%) and spies-in-a-partition (18.1%). **Broken** by restarts and by combined spies, in the known issues |
| B6 | as B1 to B5 |
| R1 | held: `batches` 9906; `shops-blackouts` 9921; probe `leaps` 9952; the model |
| R2 | held: `batches` 9906; `shops-blackouts` 9921; probe `leaps` 9952; the model. It was broken after the third check, and is [mended](#what-other-experiments-broke) |
| R3 | held: `shops-*` 9921, 9923, 9924, 9926, 9929, 9930, 9932 |
| R4 | **broken** at a public node that is cut off alone, for its own payments: [finding 24](#findings). Also through a slow Tor: [finding 23](#findings). Held otherwise. **Broken** in harder cases, in the known issues |
| R5 | held: `peak` 9914. The slowest payment took 4.1 s. **Broken** on long or slow links, in the known issues |
| R6 | **broken** at a public node that is cut off alone, for its own payments: [finding 24](#findings). Held otherwise. **Broken** in harder cases, in the known issues |
| R7 | held: `batches` 9906; `shops-blackouts` 9921; probe `leaps` 9952; the model |
| R8 | **broken** at a public node that is cut off alone, for its own payments: [finding 24](#findings). Held in `cuts` 9910 |
| R9 | held: `cuts` 9910; `full` 9911; `shops-split` 9924 |
| R10 | held: `restore` 9902; `thin` 9908; `uploads` 9909; `absence` 9901 |
| R11 | held: `uploads` 9909; `thin` 9908. `thin_peak` was not run. **Broken** in harder cases, in the known issues |
| R12 | held: `full` 9911; `fees` 9927 |
| R13 | held in every run |
| R14 | held in every run |
| R15 | held in every run |
| R16 | held in every run |
| R17 | held in every run of the two recorders |
| R18 | held: `full` 9911; `fees` 9927 |
| R19 | held in every run of the two recorders. **Broken** in harder cases, in the known issues |
| R20 | held: suite |
| R21 | held in every run that checks it |
| R22 | not checked this time. Earlier: held on one seed each of spies (12.3%), black-holes (12.2%), dropping-spies (17.5%) and spies-in-a-partition (18.1%). **Broken** by restarts and by combined spies, in the known issues |
| R23 | held in the outside runs, against that attacker only |
| R24 | held in the outside runs. **Broken** if seven of eight peers echo over 32 MiB of payments ([finding 22](#findings)), or fewer on a thin or long line, or are greedy on a thin upload, or keep changing their delay. All are in the known issues |
| R25 | held in every run that checks it |
| R26 | held: suite |
| R27 | held for addresses, keys and salts: `links` 9956 |
| R28 | held: `links` 9956 |
| R29 | no node died. The bounds were not checked |
| R30 | held in every run that checks it. **Broken** for a congested home node that declines over 640 KiB of answers, and for [a new node whose first peer has no block yet](../bugs/replaced-on-an-old-count.md), in the known issues |
| R31 | one case held: a peer that pads its lists. **Broken** on thin lines with deep queues, in the known issues |
| R32 | held in every run that checks it |
| S1 | held in every run that checks it |
| S2 | held in every run that checks it |
| S3 | held in every run that checks it |
| S4 | held: `shops-*` 9921, 9923, 9924, 9926, 9929, 9930, 9932; `restore` 9902; `cuts` 9910 |
| S5 | held in every run that checks it |
| S6 | held in every run that checks it |
| S7 | held in every run that checks it |
| S8 | held in every run that checks it, but see [finding 25](#findings). **Broken** in harder cases, in the known issues. Earlier: a second late in `thin` 9823, [finding 21](#findings) |
| S9 | held in every run that checks it, and in probe `snapshots` 9951. **Broken** by a disk that is full twice, in the known issues |
| S10 | held in every run that checks it |
| S11 | held in every run that checks it. [Findings 18 and 19](#findings) are mended |
| S12 | held: `shops-*` 9921, 9923, 9924, 9926, 9929, 9930, 9932; `repeats` 9915. No run aims at the edges of admission |
| S13 | held in every run that checks it |
| S14 | held in every run that checks it |
| S15 | held for wiped and restored disks: `restore` 9902 |
| S16 | the gap `ledger-reset` held: `disks` 9905. `too-old` was not checked. It was broken after the third check, and is [mended](#what-other-experiments-broke) |
| S17 | held in every run that checks it |
| S18 | held in every run that checks it |
| S19 | held in every run that checks it. Finding 19 is mended |
| S20 | held in every run that checks it. It was broken after the third check, and is [mended](#what-other-experiments-broke) |
| S21 | held: `clocks` 9904; `absence` 9901; the model |
| S22 | held in every run that checks it. Finding 19 is mended |
| S23 | not checked this time. Earlier: held: `aside` 9815. No run overfills the room for what is set aside |
| C1 | held: `batches` 9906; `shops-blackouts` 9921; probe `leaps` 9952; the model. It was broken after the third check, and is [mended](#what-other-experiments-broke) |
| C2 | held in every run that checks it. It was broken after the third check, and is [mended](#what-other-experiments-broke) |
| C3 | held in every run that checks it. Finding 18 is mended. A snapshot is undone only as a whole |
| C4 | held in every run that checks it |
| C5 | held in the recorders, and in probe `snapshots` 9951 |
| C6 | held: `disks` 9905, with pools far from full |
| C7 | held: suite |
| C8 | held in every run that checks it |
| C9 | held in every run that checks it |
| C10 | held: `repeats` 9915; `shops-*` |
| A1 | held: `repeats` 9915; the model; every outside run |
| A2 | held in every run |
| A3 | held in every run |
| A4 | held in every run |
| A5 | held in every run that checks it. Finding 18 is mended |
| A6 | held: suite |
| A7 | held: suite |
| A8 | held in every run |
| A9 | held in every run |
| A10 | held: `full` 9911; `restore` 9902; `cuts` 9910 |
| A11 | held: `shops-*` 9921, 9923, 9924, 9926, 9929, 9930, 9932; `restore` 9902; `cuts` 9910 |
| A12 | held: `shops-*` 9921, 9923, 9924, 9926, 9929, 9930, 9932; `restore` 9902; `cuts` 9910 |
| A13 | held at the end of every run. It was broken after the third check, and is [mended](#what-other-experiments-broke) |
| A14 | held in 1,353 samples, through a cut, a pause and a failed disk: `health` 9954 |
| A15 | held: suite |
| A16 | held: suite |
| A17 | held: `fees` 9927 |
| A18 | held: `abused` 9913, 9916; suite. It was broken after the third check, and is [mended](#what-other-experiments-broke) |
| O1 | held in every run with a crash |
| O2 | held: `batches` 9906; suite. It was broken after the third check, and is [mended](#what-other-experiments-broke). A slow stop in two other cases [is open](../bugs/last-finds-in-operation.md) |
| O3 | held: `disks` 9905; suite |
| O4 | held: `damage` 9955. [Finding 16](#findings) was not tried again |
| O5 | held: suite. It was broken after the third check, and is [mended](#what-other-experiments-broke) |
| O6 | held: suite |
| O7 | held: `orphaned` 9928. It was broken after the third check, and is [mended](#what-other-experiments-broke) |
| O8 | held: `cuts` 9910. It was broken after the third check, and is [mended](#what-other-experiments-broke) |
| O9 | held for wiped and restored disks: `restore` 9902 |
| O10 | held: `clocks` 9904; probe `leaps` 9952; `disks` 9905 |
| O11 | held: probe `leaps` 9952; `disks` 9905. **Broken** in harder cases, in the known issues |
| O12 | held: `clocks` 9904 |
| O13 | not checked this time. Earlier: **broken** by the manual's own figures, which were not measured here: [finding 17](#findings) |
| O14 | held: suite |
| O15 | not checked |
| O16 | held: suite |
| T1 | held: `proxied` 9922; `circuits` 9953 |
| T2 | not checked |
| T3 | held: `proxied` 9922 |
| T4 | held: `proxied` 9922; `circuits` 9953. For a Tor that is slow, see [finding 23](#findings) |
| T5 | held with a right or a slow clock. **Broken**, with no harm, by a fast one: `circuits` 9953, [finding 16](#findings) |
| T6 | no circuit carried two keys: `circuits` 9953. Lying seeds were not checked |
| T7 | held: suite |
| L1 | not checked this time. Earlier: held at `1d3997b`, in the project's own tests only |
| L2 | not checked this time. Earlier: held at `1d3997b`, in the project's own tests only |
| L3 | not checked this time. Earlier: held at `1d3997b`, in the project's own tests only |
| L4 | not checked this time. Earlier: held at `1d3997b`, in the project's own tests only |
| L5 | not checked this time. Earlier: held at `1d3997b`, in the project's own tests only. It was broken after the third check, and is [mended](#what-other-experiments-broke) |
| L6 | not checked this time. Earlier: held at `1d3997b`, in the project's own tests only. It was broken after the third check, and is [mended](#what-other-experiments-broke) |
| L7 | not checked this time. Earlier: held at `1d3997b`, in the project's own tests only |
| L8 | not checked |
| L9 | not checked this time. Earlier: held at `1d3997b`, in the project's own tests only. `testnet` was not checked |

## Findings

1. **An honest peer is blamed (R30).** In `clocks`, a home node that was 184 s fast closed three honest links with "it broke the protocol". Their clocks were slower than its own.
   A short run showed it once in two tries at `061aeb7`, and in neither of two at `3fb37f5`. It had seven nodes, four of them 3 minutes fast, and blocks that confirmed payments which those four took for expired.
   The likely cause is that such payments are fetched again and again, and overdraw the peer's budget.
   That is [mended](../bugs/blamed-for-a-blameless-debt.md) in `0c7b3f3`.
2. **A node with a fast clock stops serving its shops (A13).** A home node that was 3 minutes fast downloaded twelve times as much as its neighbour. It fetched what it took for expired again after each reorganisation.
   20 s after the traffic it was still not `watching`. `3fb37f5` does the same. In `clocks`, one such node said `watching`, but every honest sale's `covered_for_ms` stayed at 0. Both errors are on the safe side.
   The repeated fetching is [mended](../bugs/expired-fetched-again.md) in `c45565c`, and the node goes on `watching`. `clocks` 9201 still left honest counts at 0: see finding 14.
3. **A swallowed payment was given to a third first hop.** `test_own_payments_leave_by_a_trusted_hop` demands two, and fails at `e98a20e` and `062c8d8`. It passes at `f0a92e6` and `3fb37f5`. Each further hop may be a spy. It passes again at `231c8d1`.
4. **`absence` failed on full cores.** On seed 9101, three nodes came back within 25 s of each other, each to about 170,000 payments, and took up to a minute. The 14 nodes shared three cores, which were full then.
   One node with such a backlog took 20 s on cores that had room. So the cores are the likely cause.
   Seed 9614 held on six cores. Four nodes came back within 29 s, and the slowest catch-up took 5.8 s. Seed 9101 has not been run on as many cores.
5. **A sale with no rival was not covered after a reorganisation.** The record fits [a payment that counted as its own rival](../bugs/own-rival.md), which was mended soon after.
6. **A count reached back past an answer of 0.** That is [mended](../bugs/count-that-reached-back.md). The runs at `e98a20e` and `061aeb7` were judged with an allowance of 3 s for it, which the checker no longer has.
7. **The checker was starved.** It stalled for 18 s, and so read six `confirmed` events late. The node had made them in time. The plan held on another seed.
8. **A public node with a thin upload is late both ways (R4, R6, R11, S8).** In `uploads`, one has 1 Mbit/s up with a queue of 1 s, and no cap on its download. Its upload was full all through.
   It refused no wallet. At `062c8d8`, 7,222 deliveries were late, most of them from this node. Payments to it took up to 82 s. The cores had room. `3fb37f5` fails the same seed about as badly.
9. **`ready` comes a moment too soon after a full pool (A10).** In `full`, six nodes said `ready` for under a second when a block made room, though they lacked what most peers had long held. One run at `3fb37f5` did not show it.
   That is [mended](../bugs/ready-as-room-appears.md) in `71d530c`. `full` 9605 held after it.
10. **`peak` failed on full cores.** On seed 9401, its five cores were full through nearly all of the load, and payments were up to 44 s late. It needs a larger machine.
    On ten cores, seeds 9615 and 9616 held, and their busiest 2 s took 91% and 85% of them. Seed 9401 has not been run on as many cores.
11. **A wallet that starts just before a rush is refused (R19).** One public node had an empty pool, and a wallet began to send it 100 payments a second. A stranger then pushed 9,000 a second for 3 s, which the node can't tell from payments that a fault held back.
    At `17b0fbe`, a new node refused 132 to 235 payments with `queue-full` if the wallet had begun up to 3 s before the rush. It refused none if the wallet had begun 4 or 5 s before.
    A build from before that commit refused none at a new node, but 171 at a node that had been idle for 6 s. So the commit gives a new node the weakness of an idle one.
    It also forgets what wallets sent while their payments were still on the stem. When the first hops swallowed them, a wallet that had begun 4 s before had about 170 refused. With one earlier payment in the pool it had none.
12. **An id was offered twice on one link (R14).** A new link was offered a payment. A block confirmed it and was dropped, and the node offered it again.
    Most runs with reorganisations showed it, and `b87291d` did not. That is mended in `c9848d0`.
13. **A refusal can turn into `queue-full` (R19).** A node holds a refusal while a new branch is being posted, and says `queue-full` if the second runs out.
    The checker took that for a needless refusal. In all eight cases that were kept, `unfunded` or `conflict` would have been a fair answer. It now excuses only such cases.
14. **`clocks` 9701 gave three results.** At `ad3b033`, seven honest counts stayed at 0 at a node that was 193 s slow (S6). That did not come back after `85b7d5e`.
    At `e9eb5a6`, 19 deliveries from that node took 11 to 13 s, just as a peer paused (R4). The cores were nearly full then, and two shorter plans did not show it. At `a98ebdb` the seed held.
    It held again at `78212d7`, on four cores with no other run on them. The slowest payment took 5.7 s.
15. **Sales come late after a long absence (S8).** In `absence` 9708, two nodes return in the same second, after nearly seven minutes. Each has missed about 4,000 sales.
    183 of them took over 30 s at `f3a7fbd`, and 850 at `a98ebdb`. They were a few seconds late. The cores were 80 to 90% busy in the first catch-up, and full in the second. So the cores may be the cause.
    At `78212d7` the seed held on eight cores, and the slowest catch-up took 6.6 s. That is one run, and the code has changed too.
16. **Two harmless departures (O4, T5).** A flipped bit in the file `format` changed the network's name. The node refused the folder, but did not name the file.
    A node with a clock two hours fast starts without its proxy, though it holds payments for it. It sent none of them directly, and lost none.
17. **A node needs more than 4 GiB of disk (O13).** It now keeps a copy of each payment that it acknowledges, for 71 minutes. So the manual asks for 5 GiB, and more above 400 own payments a second.
18. **A dropped sale stays `confirmed` after a snapshot (S11, A5, C3).** A node took a snapshot that listed a sale, and the chain dropped that one block. A second snapshot named the last shared block as its parent, as the manual said.
    The node did not know that parent, and put the snapshot on top of the dropped branch. A node whose first block was a snapshot could not drop it at all. With plain blocks, both cases held. That is [mended](../bugs/fork-inside-a-snapshot.md) in `3ea6a74`.
    At `856c1bd` the node refused that parent. It took a snapshot on the block that it had been given, or block 1, and the sale became `replaced`.
19. **A confirmed sale turns `replaced` at a restart (S22, S11, S19).** A block reached the node just as a minute began, in which the payer was due for a review. The review saw the block's nonces before its ids, and wrote `replaced` to the disk.
    The shop was told `confirmed`. After the sale's expiry and a clean restart, it was told `unsettled` and `replaced`. That showed at five nodes of five, in two runs. A block at half past the minute held. The model met it by chance in four runs.
    That is [mended](../bugs/block-on-the-minute.md) in `6226ee6`. At `856c1bd` the same experiment held at all five nodes.
20. **Three complaints of the model that were put down to the check (R17, R19).** On seed 9812, nine answers took over a second. The two that it printed took 1.1 s, and were refusals that waited for a new branch. The checker shared two cores with five nodes, and did not measure its own stalls.
    A separate experiment held 2,900 such refusals a second, and each was answered within 0.85 s. Seed 9807 had one `queue-full`, with clocks 15 times as fast. Seed 9811 had two `unfunded`, at a node that had no ledger yet after a reset.
21. **Four sales came a second late on a thin line (S8).** In `thin` 9823, a home node with 0.25 Mbit/s of upload lost power for 16 s. It showed them 30.4 to 31.1 s after its return.
    A second run of the seed held. It has not been traced, and resembles [seed 9402](../bugs/left-open.md).
22. **One honest peer is not enough after an echo (R24, R2, R4, R6).** Seven of a home node's eight outbound peers swallowed its stems and echoed them. Of 3,000 payments, 409 took over 30 s.
    That is [mended](../bugs/echo-of-a-busy-wallet.md) for the first 32 MiB. An echo that goes on beyond that is a known issue.
23. **Payments are late through a slow Tor (R4).** With new circuits that took 3.6 and 5.2 s in turn, two of 17 payments that overtook their funding block took 12 s. After a slow spell began, one of 200 took 20 s.
    Both held at `7583043`, which mends them, in one run each. The slowest payment took 6.0 s. The start of a spell stays a known issue.
24. **A public node that is cut off alone keeps its own payments out of its own pool (R8, R4, R6).** In `absence` 9901, one was alone for 294 s. 9,001 of its payments were late at itself, and 5,186 took over 30 s. No other node was late.
    A short run with one payment showed it too, also at `78212d7`. That payment stayed `relaying`, and was in every pool within 8 s of the heal. R8 excuses no side that has a public node, however small. It is among the known issues.
25. **One complaint that was put down to the checker (S8).** In `disks` 9905, a sale seemed 7,135 s late at a node that had twice started with its clock two hours fast. The judge does not take those hours off an event's time.
    Without them, the sale was shown as the first such fault began, and so in time. A second run of the seed held. The judge now takes them off.

## What other experiments broke

These were found at `78212d7` or later, some in a fix of another. The last column says whether the fourth check repeated the experiment on real nodes, once, and how it ended. Those scripts are not in the tree, but each page names its test.

| promises | what | now | repeated |
| --- | --- | --- | --- |
| S11, S20, A5, C1, C3, C5 | [A fork inside a snapshot kept a dropped sale `confirmed`](../bugs/fork-inside-a-snapshot.md) | mended | held |
| S11, S19, S22 | [A block on the minute, and a restart, undid a confirmation](../bugs/block-on-the-minute.md) | mended | held |
| A5, L6 | [An old payment was called `replaced`, and the wallet paid again](../bugs/old-payment-called-replaced.md) | mended | held, in two ways |
| C5, C6, O9 | [At the normal load, no snapshot was small enough](../bugs/snapshot-too-large.md) | mended | held |
| S9, S16, C2 | [A snapshot in place of the first block gave no gap](../bugs/crash-hid-a-fork.md) | mended | held, with a crash and without |
| C3 | [A fork inside a recent snapshot could not be followed](../bugs/snapshot-lost-its-base.md) | mended | held |
| C2, A13 | [Without hashes, the block at a snapshot's height was refused](../bugs/repeat-after-a-snapshot.md) | mended | held |
| S9, S18, O3 | [A full disk hid a confirmed sale](../bugs/full-disk-hid-a-sale.md) | mended three times | held, in the first two cases. The third has a unit test |
| S1, S19 | [A sale that the pool had lost stayed `covered`](../bugs/lost-entry-stayed-covered.md) | mended | held |
| S22 | [An upgrade called a paid sale `replaced`](../bugs/upgrade-replaced-a-sale.md) | mended | no |
| S9 | [An upgrade hid a long absence](../bugs/upgrade-hid-an-absence.md) | mended | no |
| S8, S9 | [The advice for a lost folder hid sales](../bugs/advice-hid-sales.md) | the manual is mended | no |
| O11, R4, R6, R19, A13 | [A fast clock, a payment and a restart closed the pool](../bugs/fast-clock-vouched-for-itself.md) | mended | held |
| O11, S8, S10 | [A wrong clock made a node give up missed sales](../bugs/wrong-clock-gave-up-missed-sales.md) | mended twice | held, with a slow and a fast clock. An empty pool was not tried |
| B1, R2, R6, R10, A13, O2, O7, O8 | [One name with no answer kept a node from its other named peers](../bugs/dead-name.md) | mended | held |
| B1, R2 | [A sender with a closed pool did not send again to a wiped peer](../bugs/word-outlived-its-link.md) | mended | no |
| R4, R24, R31 | [A peer that padded its lists stopped a node from pushing](../bugs/echo-of-a-busy-wallet.md) | mended | held |
| R4, R11 | [Peers that returned filled a thin home upload with lists](../bugs/echo-of-a-busy-wallet.md) | mended | no |
| R2, R4, R6, R24 | [After an echo, one honest peer fetches too slowly](../bugs/echo-of-a-busy-wallet.md) | mended, up to 32 MiB on a short line with 5 Mbit/s up | **broken** before that: finding 22 |
| R4, R11 | [A longer route made a thin public node flood its line](../bugs/distance-lifted-a-limit.md) | mended. A sudden fall of its upload is a known issue | no |
| R19 | [A slow disk refused wallets once a minute](../bugs/slow-change-of-archive-files.md) | mended, and so is [a rewrite of the outbox](../bugs/slow-rewrite-of-the-outbox.md), unless the disk syncs strictly in turn | no |
| R19 | [A node refused what it was checking when it was paused](../bugs/refused-after-a-pause.md) | mended | no |
| R19 | [A Tor that was merely slow was taken for a queue](../bugs/slow-tor-taken-for-a-queue.md) | mended. A delay of 7 s is a known issue | held |
| R4, C10 | [A payment through Tor overtook the block that funds it](../bugs/tor-overtook-the-funding-block.md) | mended | held |
| R4 | [A slow Tor held back repeats](../bugs/slow-tor-held-back-repeats.md) | mended in `7583043` | finding 23 |
| R4 | [Payments were late after a slow spell of Tor](../bugs/tor-late-after-a-slow-spell.md) | mended in `7583043`. The spell itself is a known issue | finding 23 |
| R22, R23 | [A flood of stems on every link cuts other stems short](../bugs/stem-flood.md). No spy's precision was measured | a known issue | no |
| A18 | [Closed streams kept readers out](../bugs/closed-streams-kept-places.md) | mended | held |
| O5 | [An older node called a sound folder damaged](../bugs/format-number.md) | mended | no |
| O5 | [A folder that the operator had made stayed open to others](../bugs/folder-mode.md) | mended for an empty folder | no |
| near L3 | [The clients called a confirmed sale not paid](../bugs/wait-took-expired-as-final.md) | mended twice | held in Python, after a crash and with a fast clock |
| L5 | [The example shops shipped on a confirmation from before a reset](../bugs/shop-shipped-after-a-reset.md) | mended | held in Python |
| none outright | [A fast clock kept blocks on disk](../bugs/block-from-the-future.md) | mended twice | held |
| none outright | [A node that could start no thread crashed](../bugs/slow-change-of-archive-files.md) | mended | no |

## The runs of the fourth check

All were at `856c1bd`, side by side on 19 cores. Most had three cores, and shared some with the repeated experiments. `peak` and the second half of `absence` had seven, and the end of `clocks` had six.
*Busy* is known for soak runs only. It includes builds and simulations that ran on the same cores at the lowest priority.
Outside runs had `--public 3 --home 3 --rate 100`, so they were small. The suite passed, without test_under_faults.py. Two of its tests were skipped for want of cores.

The model held on seed 9941, with ordinary clocks, through 47 snapshots, 17 reorganisations and 48 faults. It also held on 9942, which had ten resets of a ledger.
At `7583043`, outside `proxied` 9933 and probe `circuits` 9957 also ran, with no violation. No later commit was checked.
The simulator, `thin_peak` and the `crowd-*` plans were not run. `aside` 9903 was stopped for want of time, with no verdict.

| plan | seed | busy | result |
| --- | --- | --- | --- |
| soak `absence` | 9901 | 55% | finding 24 |
| soak `restore` | 9902 | 49% | held |
| soak `clocks` | 9904 | 68% | held |
| soak `disks` | 9905 | 41% | finding 25 |
| soak `batches` | 9906 | 51% | held |
| soak `thin` | 9908 | 77% | held |
| soak `uploads` | 9909 | 62% | held |
| soak `cuts` | 9910 | 55% | held |
| soak `full` | 9911 | 18% | held |
| soak `abused` | 9913 | 43% | held |
| soak `peak` | 9914 | 55% | held |
| soak `repeats` | 9915 | 48% | held |
| soak `abused` | 9916 | 43% | held |
| outside `shops-blackouts` | 9921 |  | held |
| outside `proxied` | 9922 |  | held |
| outside `shops-mayhem` | 9923 |  | held |
| outside `shops-split` | 9924 |  | held |
| outside `blackouts` | 9925 |  | held |
| outside `shops-freezes` | 9926 |  | held |
| outside `fees` | 9927 |  | held |
| outside `orphaned` | 9928 |  | held |
| outside `shops-flicker` | 9929 |  | held |
| outside `shops-syndicate` | 9930 |  | held |
| outside `races-blackouts` | 9931 |  | held |
| outside `shops-swamp` | 9932 |  | held |
| outside `alerts` | 9934 |  | held |
| probe `snapshots` | 9951 |  | held |
| probe `leaps` | 9952 |  | held |
| probe `circuits` | 9953 |  | finding 16 |
| probe `health` | 9954 |  | held |
| probe `damage` | 9955 |  | held |
| probe `links` | 9956 |  | held |

## The runs of the third check

All were at `78212d7`. `peak` and `absence` had eight cores, other soak runs had four, and the rest had two to four. Some shared them with the model.
*Busy* includes any builds and simulations that ran on the same cores at the lowest priority, so the nodes may have had more room than it shows.
Outside runs had `--public 4 --home 3 --rate 100`. The suite passed, without test_under_faults.py. Two of its tests were skipped for want of cores.

The model ran on seeds 9801 to 9815. Nine of those runs had all clocks going 5 to 15 times as fast, for up to 160 minutes by those clocks. They judged no deadline, and gave only leads.
Findings 18 and 19 were shown with ordinary clocks.

| plan | seed | busy | result |
| --- | --- | --- | --- |
| soak `peak` | 9801 | 95% | held |
| soak `peak` | 9802 | 92% | held |
| soak `absence` | 9708 | 82% | held |
| outside `shops-mayhem` | 9831 | 85% | held |
| soak `clocks` | 9701 | 81% | held |
| outside `shops-blackouts` | 9832 | 87% | held |
| outside `shops-freezes` | 9833 | 89% | held |
| outside `shops-split` | 9834 | 85% | held |
| outside `fees` | 9835 | 83% | held |
| outside `proxied` | 9836 | 71% | held |
| outside `orphaned` | 9837 | 83% | held |
| outside `shops-flicker` | 9838 | 85% | held |
| probe `health` | 9839 | 100% | held |
| soak `batches` | 9811 | 95% | held |
| probe `snapshots` | 9840 | 100% | held |
| probe `leaps` | 9841 | 100% | held |
| probe `links` | 9842 | 100% | held |
| probe `circuits` | 9843 | 100% | finding 16 |
| soak `full` | 9812 | 99% | held |
| probe `damage` | 9844 | 99% | held |
| soak `restore` | 9813 | 84% | held |
| soak `disks` | 9814 | 88% | held |
| soak `aside` | 9815 | 92% | held |
| soak `cuts` | 9816 | 78% | held |
| soak `repeats` | 9821 | 79% | held |
| soak `abused` | 9822 | 79% | held |
| soak `uploads` | 9817 | 81% | held |
| outside `shops-syndicate` | 9845 | 87% | held |
| soak `thin` | 9818 | 91% | held |
| outside `shops-swamp` | 9846 | 90% | held |
| outside `alerts` | 9847 | 94% | held |
| soak `thin` | 9823 | 76% | finding 21. A second run held |
| soak `repeats` | 9819 | 87% | held |
| soak `abused` | 9820 | 90% | held |

## The runs of the second check

Up to six runs shared six cores. *Busy* is the mean load that they all put on those cores. A run that held on full cores has still held.
Outside runs had `--public 4 --home 3 --rate 100`, but `chain` had `--public 4 --home 4 --rate 200`, as in `make test` on a large machine.
Runs that only traced findings 12 to 14 are not in the table. The simulator's busy-public and active-public did not fit in 11 GB, and poisoning was stopped for want of time.
The suite passed at `6ea963e`, without test_under_faults.py. Two of its tests were skipped for want of cores.

| commit | plan | seed | busy | result |
| --- | --- | --- | --- | --- |
| `ad3b033` | outside `shops-mayhem` | 9710 | 56% | findings 12 and 13 |
| `ad3b033` | simulator `spies` | 9701 |  | held |
| `ad3b033` | probe `damage` | 9721 | 42% | finding 16 |
| `ad3b033` | probe `leaps` | 9722 | 43% | held |
| `ad3b033` | outside `proxied` | 9711 | 38% | held |
| `ad3b033` | soak `uploads` | 9702 | 49% | held |
| `ad3b033` | simulator `spies-in-a-partition` | 9701 |  | held |
| `ad3b033` | probe `circuits` | 9726 | 51% | finding 16 |
| `ad3b033` | probe `health` | 9724 | 52% | held |
| `ad3b033` | probe `links` | 9725 | 45% | held |
| `ad3b033` | outside `shops-blackouts` | 9712 | 52% | held |
| `ad3b033` | probe `snapshots` | 9723 | 46% | held |
| `ad3b033` | outside `chain` | 1 | 52% | finding 12 |
| `ad3b033` | simulator `black-holes` | 9701 |  | held |
| `ad3b033` | outside `shops-split` | 9713 | 46% | finding 12 |
| `ad3b033` | outside `chain` | 1 | 47% | finding 12 |
| `ad3b033` | soak `full` | 9703 | 50% | held |
| `ad3b033` | outside `chain` | 1 | 66% | finding 12 |
| `ad3b033` | outside `shops-freezes` | 9714 | 66% | findings 12 and 13 |
| `ad3b033` | soak `disks` | 9704 | 60% | held |
| `ad3b033` | outside `shops-flicker` | 9715 | 55% | finding 12 |
| `e9eb5a6` | outside `shops-syndicate` | 9716 | 81% | held |
| `e9eb5a6` | outside `shops-swamp` | 9717 | 80% | finding 12 |
| `ad3b033` | soak `clocks` | 9701 | 60% | finding 14 |
| `e9eb5a6` | soak `thin` | 9705 | 72% | held |
| `b87291d` | outside `chain` | 1 | 54% | held |
| `1d3997b` | soak `batches` | 9706 | 61% | held |
| `1d3997b` | soak `restore` | 9707 | 58% | held |
| `e9eb5a6` | simulator `dropping-spies` | 9702 |  | held |
| `e9eb5a6` | soak `clocks` | 9701 | 59% | finding 14 |
| `bff28cd` | soak `repeats` | 9709 | 68% | held |
| `cc48942` | outside `chain` | 1 | 75% | held |
| `cc48942` | soak `uploads` | 9741 | 75% | held |
| `cc48942` | outside `shops-mayhem` | 9710 | 73% | held |
| `f3a7fbd` | soak `absence` | 9708 | 62% | finding 15 |
| `cc48942` | outside `shops-split` | 9713 | 42% | held |
| `cc48942` | soak `cuts` | 9742 | 69% | held |
| `a98ebdb` | outside `proxied` | 9754 | 96% | held |
| `a98ebdb` | probe `circuits` | 9755 | 71% | finding 16 |
| `a98ebdb` | soak `uploads` | 9751 | 77% | held |
| `a98ebdb` | probe `leaps` | 9756 | 66% | held |
| `a98ebdb` | probe `snapshots` | 9757 | 91% | held |
| `a98ebdb` | outside `shops-blackouts` | 9758 | 95% | held |
| `a98ebdb` | probe `damage` | 9759 | 76% | held |
| `a98ebdb` | soak `thin` | 9752 | 88% | held |
| `a98ebdb` | outside `shops-flicker` | 9760 | 89% | held |
| `a98ebdb` | soak `full` | 9753 | 80% | held |
| `a98ebdb` | soak `clocks` | 9701 | 78% | held |
| `a98ebdb` | outside `shops-freezes` | 9761 | 43% | held |
| `a98ebdb` | outside `shops-swamp` | 9763 | 42% | held |
| `a98ebdb` | soak `absence` | 9708 | 73% | finding 15 |

## The runs of the first check

The code changed during the check, so each run names its commit. *Busy* is the mean load of the two to five cores that a run had, often together with another run.
At `17b0fbe`, up to three runs shared ten cores. `absence` had six others, and `peak` had the ten to itself.
Short runs that were made to trace findings 1, 2, 4 and 11 are not in the table, nor in the tree. One of them, on full cores, had late payments and refusals.
The suite ran at `062c8d8`, without test_under_faults.py. Two of its tests were skipped for want of cores, and one failed: see finding 3.
`disks` also passes at `3fb37f5`, so it does not reach the disk bugs of that commit.

| commit | plan | seed | busy | result |
| --- | --- | --- | --- | --- |
| `3fb37f5` | soak `disks` | 9101 | 67% | held |
| `3fb37f5` | soak `abused` | 9101 | 26% | nodes died, as they should on that commit |
| `3fb37f5` | soak `full` | 9401 | 56% | held |
| `3fb37f5` | soak `uploads` | 9401 | 54% | finding 8 |
| `81a1b89` | soak `batches` | 9101 | 56% | held |
| `81a1b89` | outside `shops-mayhem` | 9102 | 71% | held |
| `81a1b89` | soak `restore` | 9101 | 54% | held |
| `81a1b89` | outside `shops-freezes` | 9102 | 63% | held |
| `81a1b89` | outside `proxied` | 9102 | 39% | held |
| `81a1b89` | soak `disks` | 9101 | 60% | held |
| `81a1b89` | outside `shops-blackouts` | 9102 | 60% | finding 5 |
| `81a1b89` | soak `aside` | 9101 | 51% | held |
| `81a1b89` | outside `fees` | 9102 | 45% | held |
| `81a1b89` | outside `shops-split` | 9102 | 55% | held |
| `81a1b89` | soak `repeats` | 9101 | 51% | held |
| `81a1b89` | outside `orphaned` | 9102 | 38% | held |
| `81a1b89` | outside `alerts` | 9102 | 63% | held |
| `81a1b89` | soak `abused` | 9101 | 67% | held |
| `81a1b89` | soak `full` | 9101 | 72% | held |
| `81a1b89` | soak `absence` | 9101 | 82% | finding 4 |
| `f0a92e6` | soak `repeats` | 9201 | 89% | held |
| `f0a92e6` | soak `thin` | 9201 | 95% | held |
| `f0a92e6` | outside `shops-blackouts` | 9102 | 73% | finding 6 |
| `f0a92e6` | outside `shops-mayhem --public 5 --home 2 --rate 80` | 9202 | 95% | finding 6 |
| `f0a92e6` | soak `clocks` | 9201 | 83% | findings 1 and 2 |
| `e98a20e` | outside `shops-mayhem --public 5 --home 2 --rate 80` | 9202 | 27% | held |
| `e98a20e` | outside `chain` | 1 | 25% | held |
| `e98a20e` | soak `absence` | 9101 | 70% | finding 4 |
| `061aeb7` | outside `shops-freezes --public 4 --home 3 --rate 90` | 9302 | 56% | held |
| `061aeb7` | soak `repeats` | 9301 | 38% | held |
| `061aeb7` | outside `shops-split --public 4 --home 3 --rate 90` | 9302 | 63% | held |
| `061aeb7` | outside `shops-blackouts --public 4 --home 3 --rate 90` | 9302 | 66% | held |
| `061aeb7` | outside `shops-swamp --public 4 --home 3 --rate 90` | 9302 | 73% | finding 7 |
| `061aeb7` | soak `batches` | 9301 | 51% | held |
| `061aeb7` | outside `shops-syndicate --public 4 --home 3 --rate 90` | 9302 | 74% | held |
| `061aeb7` | outside `proxied --public 4 --home 3 --rate 90` | 9302 | 78% | held |
| `061aeb7` | outside `alerts --public 4 --home 3 --rate 90` | 9302 | 81% | held |
| `061aeb7` | outside `orphaned --public 4 --home 3 --rate 90` | 9302 | 28% | held |
| `061aeb7` | outside `fees --public 4 --home 3 --rate 90` | 9302 | 52% | held |
| `061aeb7` | soak `aside` | 9301 | 77% | held |
| `061aeb7` | soak `disks` | 9301 | 49% | held |
| `062c8d8` | outside `shops-swamp --public 4 --home 3 --rate 90` | 9402 | 52% | held |
| `062c8d8` | outside `shops-mayhem --public 4 --home 3 --rate 90` | 9402 | 37% | held |
| `062c8d8` | outside `shops-blackouts --public 4 --home 3 --rate 90` | 9402 | 39% | held |
| `062c8d8` | soak `restore` | 9301 | 45% | held |
| `062c8d8` | outside `shops-freezes --public 4 --home 3 --rate 90` | 9402 | 33% | held |
| `062c8d8` | soak `repeats` | 9401 | 37% | held |
| `062c8d8` | soak `cuts` | 9401 | 42% | held |
| `062c8d8` | outside `shops-split --public 4 --home 3 --rate 90` | 9402 | 22% | held |
| `062c8d8` | outside `shops-flicker --public 4 --home 3 --rate 90` | 9402 | 31% | held |
| `062c8d8` | soak `uploads` | 9401 | 49% | finding 8 |
| `062c8d8` | soak `full` | 9401 | 18% | finding 9 |
| `062c8d8` | outside `alerts --public 4 --home 3 --rate 90` | 9402 | 22% | held |
| `062c8d8` | soak `abused` | 9401 | 53% | held |
| `062c8d8` | soak `peak` | 9401 | 50% | finding 10 |
| `231c8d1` | outside `shops-mayhem --public 4 --home 3 --rate 90` | 9502 | 33% | held |
| `231c8d1` | soak `uploads` | 9401 | 47% | finding 8 |
| `17b0fbe` | soak `batches` | 9601 | 45% | held |
| `17b0fbe` | soak `disks` | 9602 | 46% | held |
| `17b0fbe` | soak `repeats` | 9603 | 46% | held |
| `17b0fbe` | soak `aside` | 9604 | 34% | held |
| `17b0fbe` | soak `full` | 9605 | 33% | held |
| `17b0fbe` | soak `cuts` | 9606 | 36% | held |
| `17b0fbe` | soak `restore` | 9607 | 41% | held |
| `17b0fbe` | soak `abused` | 9608 | 48% | held |
| `17b0fbe` | outside `shops-blackouts --public 5 --home 3 --rate 150` | 9609 | 22% | held |
| `17b0fbe` | outside `shops-mayhem --public 5 --home 3 --rate 150` | 9610 | 21% | held |
| `17b0fbe` | outside `shops-split --public 5 --home 3 --rate 150` | 9611 | 15% | held |
| `17b0fbe` | outside `blackouts --public 5 --home 3 --rate 150` | 9612 | 14% | held |
| `17b0fbe` | outside `proxied --public 5 --home 3 --rate 150` | 9613 | 14% | held |
| `17b0fbe` | soak `absence` | 9614 | 30% | held |
| `17b0fbe` | soak `peak` | 9615 | 42% | held |
| `17b0fbe` | soak `peak` | 9616 | 41% | held |

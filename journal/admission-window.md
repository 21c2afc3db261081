# Refusing wallets by a congestion window

## The problem

[The cap](admission-by-lag.md) refused both too little and too much.

- At ten times what the processors carry, 97% of what was acknowledged was late. A choked network shows a low rate, so each node took the whole floor for itself. And a refusal cost a signature.
- Pauses of a third of a second got thousands refused at 10,000 a second, and a longer route 11%. Any lag of 0.2 s began a cut, however soon it would pass.
- One real node that was offered far more than it can check acknowledged under half of its best rate.

## The design

[overload.hpp](../src/relay/overload.hpp) limits how many payments are outstanding, by Little's law. One window goes by the network's lag, and one by how fast the node's own payments come back.
The cap, its spells and its six constants for cutting and easing are gone. The rules against feigned lag stay, in [overload_floor.hpp](../src/relay/overload_floor.hpp), and so do all their tests.
A node's share of the floor now follows what comes back, and not what it takes. Both that and the network's rate are counted at one pool, so a choked pool no longer inflates it.

## Results

The cases are in [scenarios/overload](../scenarios/overload). Each cell covers the fresh seeds 701 to 703, with the cap at `bd8cff59` and the window at `c628a9d4`. *Late* is `unexcused.over_10s`.
`uploads-10x` ran with 5 s of load, and `longer-route` with a drain of 12 s.

| overload | thousands acknowledged, cap | window | late, cap | window |
| --- | --- | --- | --- | --- |
| `cpu-2x` | 80 to 83 | 107 to 110 | 0 | 0 |
| `cpu-10x` | 102 to 109 | 72 to 74 | 74,466 to 85,955 | 0 |
| `home-2x` | 114 to 115 | 122 | 0 | 0 |
| `home-10x` | 113 to 115 | 78 to 84 | 75,617 to 83,752 | 10,236 to 13,978 |
| `uploads-2x` | 176 to 184 | 192 to 224 | 0 | 0, 21 and 6 |
| `uploads-10x` | 179 to 183 | 86 to 93 | 156,528 to 164,764 | 11,475 to 23,379 |
| `flood` | 119 to 121 | 123 to 125 | 297, 13,713 and 2,674 | 0, 12,487 and 0 |

The processors and the home lines carry at most about 120 thousand in the runs at twice, and 72 thousand in the shorter ones at ten times.

| refused, with nothing late | cap | window |
| --- | --- | --- |
| `near` | 20 to 26% | 1.3%, 0 and 0 |
| `stalls` | 0.02 to 11% | 0 |
| `longer-route` | 20 to 35% | 0, 0.6% and 0.25% |

`heal-at-the-peak` refused nobody on those seeds, nor on seed 2. `national.toml` refused nobody on seed 701, and broke no promise. In one tuning run of `flood`, the nodes with under 50 payments a second kept all, and those with up to 400 kept 93%.

## What was tried

These are single runs on the seeds of the files, with signing left out for speed. *Late* is over 10 s to the last node. The rows from "paced" on ran after the simulator had begun to charge for duplicates, which left `near` less room.

| each change adds to the last | late in `cpu-10x` | in `home-10x` | refused in `near` | in `longer-route` |
| --- | --- | --- | --- | --- |
| one window, by the longer of the lag and the age of own payments | 90,927 | 53,032 | 15.5% | |
| two windows; the node's own lag counts for a leap; waiting input is measured sooner | 0 | 7,378 | 8.5% | 17.8% |
| own payments may take 3 s to return, and not 2; any long queue of input counts | 0 | 12,104 | 1.8% | |
| that goes by the best recent rate; more room for chance; no share of the floor at a lag of 1 s | 0 | 4,448 | 0.2% | 0.6% |
| paced; 2 s for a leap, and 5 s for steady wallets | 0 | 14,418 | 2.3% | 1.8% |
| 8 s for steady wallets | | | 2.3% | 0 |
| a passing lag may be 1 s, and not 0.7; and 2.5 s for a leap, which was not kept | | | 0.8% | 0 |

- **One window failed on the first burst.** It heard of the lag a second after the leap, when 60,000 payments were in. A public node whose processor was choked took too few payments to call itself busy, and so said nothing.
  When the reported lag then stopped growing at its limit of 5 s, the whole burst seemed to clear, and the window let in a second one.
- **A slow start gained little.** A sudden surplus was held unacknowledged for up to 0.6 s, while the rate doubled from a few hundred a second. Holding it also hides it, so the lag shows later.
  With doubling every 0.15 s, the slowest of `cpu-10x` took 6.2 s in place of 6.6, and `home-10x` had 34,346 late in place of 12,104. With 0.3 s, `uploads-10x` had 228 late, against thousands. It would add up to 0.6 s to every spike that the network carries, and a queue to each shell. It was built only in the simulator's wallet, and not kept.
- **Sending the first pulse at once**, and not at the next review, gained nothing that we could measure.
- **A window alone oscillates.** Busy wallets take their room in one burst, which clears in one. In the unit tests' network the rate swung by 16%. A longer average left that at 11%, and made stalls refuse. Pacing cured it.
- **The shorter window kept itself on.** A wallet that posts one batch of 1,000 a second never fitted it again, though the lag had gone. So both windows now double each second without lag.
- **No share of the floor during a drain** took `home-10x` from 12,172 late to 0, 866 and 335 on three seeds. But a public node can't tell that drain from feigned lag, so liars could stop all busy wallets. Not kept.
  An earlier prototype withheld the share for 8 s, and failed nine tests of feigned lag.
- **Cutting quiet wallets sooner** trades one promise for another. At a lag of 1 s or 2 s in place of 4, `overload-by-quiet-wallets` had 5,325 or 33,943 late, against 92,939 with the cap. But the quietest node in `flood` kept 82% or 92%. It stays at 4 s.

That prototype also tried a window or a rate by lag alone, which left 162 and 7,845 late in `cpu-2x`, and one price for all that grows with the lag, which left 137,686 late in `home-10x`.

Wrong guess: *`longer-route` has room, so only the controller is at fault.* With no controller at all its slowest payment takes 10.3 s, and 6.3 s without the loss. Links to the far nodes hold a second of queue for as long as the route is long.
We think that BBR keeps its window for the shorter route, but did not confirm it.

## The door

One real node on `capacity wallets`, with AVX-512, on a machine that others were loading. Figures are thousands acknowledged a second.

It had one core, and each cell is one run of 5 or 6 s.

| offered | before | CoDel's rule alone | the limit of batches, and shedding |
| --- | --- | --- | --- |
| 40,000 to 45,000 | 12.8, 12.9, 14.5, 17.5, 17.5 | 10.5 | 16.5, 17.0, 18.7 |
| 80,000, on two cores | 18.4, 30.9 | 21.8 | 30.6 |

With the window too, it took 19.5 and 20.1 of 22,000, and 18.7, 19.9 and 20.8 of 44,000. Every answer came within 0.7 s. A node without AVX-512, where the collapse was worst, was not measured again. Nor was the refusal before the signature, by itself.

The first attempt was CoDel's: shed what has queued for 650 ms, and for 300 ms while the queue stands. It acknowledged less than no shedding. To read a payment and refuse it costs the deciding thread about a third of what it costs to take it, and that attempt refused them one by one.
A batch that is refused whole costs nothing. So [the limit of batches](../src/node/api/batch_limit.hpp) now shrinks when a queue proves too long. Single payments are shed 150 ms before their deadline.

## Two bugs of busy nodes

- **A home node dropped an honest pusher.** The pusher was seconds behind, so others had brought what it pushed. The node stopped asking once the credit was spent, but over a megabyte was on its way. Such a copy may now overdraw, once, and only for a recent entry.
- **A public node offered one payment three times.** Each timer that a stem has there can launch it. A spare copy that found no room became an offer each time, and now does once.

## What remains

[A slow start](slow-start.md) has since cured most of this.

- **A leap to five or ten times what lines carry still makes payments late.** About half a second of it gets in before any lag shows, which is 4 to 7 s of work.
  Public nodes then go on taking the floor, since they can't tell this lag from a lie. Fresh payments overtake the burst at slow nodes, so it drains slowly. Serving those nodes oldest first should help, and was not measured with the window.
- **`uploads-2x` is worse than with the cap on time.** It takes a fifth more, but its median is 3.2 s in place of 1.1, and a few payments are late. Its fault test passed with the cap, and now has 3 late by under 0.2 s. The lag that pulses show is far under the true one there.
  In one run each, a standing lag of 0.15 s took the slowest from 10.1 s to 9.2 for 4% less taken. Half the room for chance as well gave 9.0 s and a median of 1.9, for 10% less. The other cases were not run with those.
- **`longer-route` still refuses up to 0.6%,** and its slowest payments take 8 to 10 s.
- **Where most processors can't carry the floor,** only nodes whose input waits refuse, and only after 2 s. On seeds 1 to 3 of `short-of-cpu`, 1,139 to 14,221 are late in place of 22,514 to 29,478, and none misses the 30 s.
- **Quiet wallets are still cut only at a lag of 4 s.** `overload-by-quiet-wallets` was not run again with the final rules.
- **Privacy in an overload is not shown.** In one run of 40 nodes spies named 28% of the payments, within 16 to 46%. But only 36 nodes sent, and a spy was the first hop of 19%. The judge needs 1,000 senders.
- Shares are uneven, probably since some first hops are busier. In `cpu-2x` nodes kept from 15 to 75% of what they were offered.

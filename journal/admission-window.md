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

[scenarios/overload](../scenarios/overload) has the cases.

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
| a passing lag may be 1 s, and not 0.7 | | | 0.8% | 0 |

- **One window failed on the first burst.** It heard of the lag a second after the leap, when 60,000 payments were in. A public node whose processor was choked took too few payments to call itself busy, and so said nothing.
  When the reported lag then stopped growing at its limit of 5 s, the whole burst seemed to clear, and the window let in a second one.
- **A slow start gained little.** A sudden surplus was held unacknowledged for up to 0.6 s, while the rate doubled from a few hundred a second. Holding it also hides it, so the lag shows later.
  With doubling every 0.15 s, the slowest of `cpu-10x` took 6.2 s in place of 6.6, and `home-10x` had 34,346 late in place of 12,104. With 0.3 s, `uploads-10x` had 228 late, against thousands. It would add up to 0.6 s to every spike that the network carries, and a queue to each shell. It was built only in the simulator's wallet, and not kept.
- **Sending the first pulse at once**, and not at the next review, gained nothing that we could measure.
- **A window alone oscillates.** Busy wallets take their room in one burst, which clears in one. In the unit tests' network the rate swung by 16%. A longer average left that at 11%, and made stalls refuse. Pacing cured it.
- **No share of the floor during a drain** took `home-10x` from 12,172 late to 0, 866 and 335 on three seeds. But a public node can't tell that drain from feigned lag, so liars could stop all busy wallets. Not kept.
  An earlier prototype withheld the share for 8 s, and failed nine tests of feigned lag.
- **Cutting quiet wallets sooner** trades one promise for another. At a lag of 1 s or 2 s in place of 4, `overload-by-quiet-wallets` had 5,325 or 33,943 late, against 92,939 with the cap. But the quietest node in `flood` kept 82% or 92%. It stays at 4 s.

That prototype also tried a window or a rate by lag alone, which left 162 and 7,845 late in `cpu-2x`, and one price for all that grows with the lag, which left 137,686 late in `home-10x`.

Wrong guess: *`longer-route` has room, so only the controller is at fault.* With no controller at all its slowest payment takes 10.3 s, and 6.3 s without the loss. Links to the far nodes hold a second of queue for as long as the route is long.
We think that BBR keeps its window for the shorter route, but did not confirm it.

## The door

One real node on `capacity wallets`, with AVX-512, on a machine that others were loading. Figures are thousands acknowledged a second.

At 40,000 a second on one core, it took 12.8 to 17.5 before, and 16.5 to 18.7 now.

The first attempt was CoDel's: shed what has queued for 650 ms, and for 300 ms while the queue stands. It acknowledged less than no shedding. To read a payment and refuse it costs the deciding thread about a third of what it costs to take it, and that attempt refused them one by one.
A batch that is refused whole costs nothing. So [the limit of batches](../src/node/api/batch_limit.hpp) now shrinks when a queue proves too long. Single payments are shed 150 ms before their deadline.

## Two bugs of busy nodes

- **A home node dropped an honest pusher.** The pusher was seconds behind, so others had brought what it pushed. The node stopped asking once the credit was spent, but over a megabyte was on its way. Such a copy may now overdraw, once, and only for a recent entry.
- **A public node offered one payment three times.** Each timer that a stem has there can launch it. A spare copy that found no room became an offer each time, and now does once.

## What remains

- A leap to ten times what lines carry still makes payments late.
- Where most processors can't carry the floor, only nodes whose input waits refuse.

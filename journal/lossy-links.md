# Links that lose packets

## The problem

At the peak a home node takes 900 kB a second. CUBIC, Linux's default congestion control, takes each lost packet for congestion.
At 2% loss one connection then carries about 10 kB in a round trip: 300 kB/s at 30 ms, and 75 kB/s at 130 ms. The simulator models none of this.

Four pushers can't carry the peak that way. Eight links spread evenly from 30 to 130 ms carry about 1,150 kB/s, so every link is needed, and little may be wasted.
The waste was the larger trouble. A body that was merely queued was requested from the announcer as well. Tallies found it missing, and eight peers listed its bucket.
Both used up the links that were already too slow.

## The design

A home node is *strained* while traffic is heavy and two peers answer late. [subscriptions.hpp](../src/relay/fluff/exchange/subscriptions.hpp) has the rule.

- **Every peer pushes, in inverse proportion to its round trip.** All of a home node's links share its loss, so the round trip alone tells what each can carry. A peer can't feign a shorter one,
  and gets no more than the usual quarter anyway.
- **Timers allow 1 s for queues.** That ends the second copies and the lists. The runs below had 1.2 s, which [gave a traitor too much](traitors.md#a-second-attack-on-real-processes).
- **What a link can't carry goes by another.** A pusher that is a second behind offers what it has queued, and the two nearest peers offer everything.
- **Links ask for BBR**, which the kernel may refuse. The target does not depend on it.

It takes two late peers, so one can't lengthen the timers. Two can, during a spike. A node that is catching up keeps its usual timers, since its queues are of its own making:
with the longer ones, requests to peers behind a new partition held up the others for three seconds.

## What was tried

`bench/lossy_links.py` on one machine, for 20 s, one run each. That kernel let a namespace choose Reno but not CUBIC, and at this loss CUBIC behaves like Reno.
The machine was busy, so these only showed the way.

| design | to the last node, p50 / p99, s | bytes for a payment at home |
| --- | --- | --- |
| four pushers | 2.7 / 7.9 | 380 |
| seven pushers with equal shares, and longer waits | 2.0 / 7.9 | 351 |
| shares by round trip, 0.6 s for queues, and a late answer still demotes | 2.9 / 6.4 | 350 |
| 1.2 s for queues, no such demotion, and a strain noticed sooner | 1.7 / 4.3 | 336 |
| the same, with half as many payments of twice the size, which left enough CPU | 0.4 / 1.7 | |

With equal shares the farthest link falls behind for good. Only a fifth of the capacity is spare, and each demotion took away a twelfth for 30 s.
A wrong guess: that the dips which hit all links at once were TCP's. The machine was short of CPU, which is why the benchmark now prints a public node's times too.

Moving slices as queues come and go was not built. Each move brings bodies twice, and the overflow already finds the links with room. Nor did the kernel's send queue need shortening: it was already held to 16 KiB unsent.

## On sixteen machines

Eight public nodes and eight at home, each on two virtual cores, with an MTU of 1,500. Home links lost 2% of their packets each way, and their round trips were spread evenly from 30 to 130 ms.
All nodes' wallets together sent 3,000 tx/s for 60 s. The nodes were not allowed BBR, except in the last row. The old and the new program ran in turn, and one payment in 16 was timed.
Traffic between the machines went through tunnels, and their speed varied.

| program | to the last node: p50 / p99 / max, s | bytes for a payment at home |
| --- | --- | --- |
| `75cfe4c`, CUBIC | 2.99 / 5.45 / 7.3, 2.44 / 4.86 / 8.4 and 2.78 / 5.16 / 8.0 | 392 |
| `813307b`, CUBIC | 0.80 / **1.98** / 3.4, 0.86 / **2.36** / 4.4 and 0.82 / **2.55** / 5.1 | 331 |
| `b13c516`, CUBIC, on other machines, where `75cfe4c` had 5.29, 6.39 and 5.11 | 0.81 / **1.90** / 2.6, 0.77 / **1.93** / 3.3 and 0.83 / **1.80** / 2.8 | 331 |
| `813307b`, BBR allowed | 0.36 / 1.65 / 2.5 | 312 |

Nothing was refused or lost. The new program also has [the compact encoding](compact-encoding.md).

## What remains

The margin is a fifth. By the same arithmetic, a home node whose peers are all over 100 ms away can't take the peak at 2% loss unless they use BBR. It falls behind, says so, and catches up after the spike.
Eight such connections carry less than the payments, so only more connections could help. We gave a home node twelve peers at 100 to 140 ms, with Reno and 1,600 payments of 563 bytes a second.
Its slowest payment took 16.5 s, and 20.8 s with eight peers. That was one run each on four cores, and with twelve the public nodes were themselves up to 11.5 s late, so it settles nothing. A node does not dial more peers under strain.
A home node's own payments all leave by one connection, which at 130 ms carries about 250 a second.

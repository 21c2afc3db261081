# An attack from the outbound seat

The attacker was a public node that the victim had dialled: one outbound peer of eight, and then three. It was a script that speaks the wire, against real nodes on loopback.
Eleven honest public nodes carried 400 payments a second. Each figure is from one run. The tests named here are in tests/relay, and each fails without its fix.

## What worked

| Attack | Before | After |
| --- | --- | --- |
| 1. It hears of payments early, and lists them in a tally round that never ends. A home node fetched them at once, so each honest push was a needless copy. | 210 to 230 KB/s came in, for 124 needed. Honest pushers were throttled within 30 s. | 124 KB/s |
| 2. After 100 s of that, most outbound budgets were low, which lifted every limit. It then sent junk. | 109 MB in 10 s, and it kept its link. | Dropped after 2.6 MB |
| 3. It pads the same pages with invented ids, so that they pass for a backlog. A public node does not push a backlog on. | A subscriber got 0 to 71% of the payments pushed. | 99% or more |
| 4. As a relay's next hop, it hands the stem back in such a page. The relay found it in its pool, and did not launch it. | Out after 0.6 to 1.5 s, which outlasts the timer of a sender whose first hop is not proven. | 0.17 s, as with a black hole |
| 5. It gives up its share by claiming to be far away, and goes on pushing it. It takes the share back for a moment every 4 s. | 24 KB/s of copies, without end, all charged to honest peers. | It pays as much as they do, and was dropped after 110 s. |
| 6. With a funded key, it sends its savings' worth of payments dated a minute too far ahead. The next minute refunded them. | It could do so every minute. | Throttled the second time |

Three of these have one cause: a page was believed at once, though only one peer stood behind it.

- **1 and 3.** While the node keeps up, a page that follows one that brought no real backlog is left to the pushers at first. Making every later page wait was simpler, but would
  add about 30 s to a ten-minute backlog from one peer. `CannotOvertakeThePushersWithAListThatNeverEnds`, `CannotKeepTheNodeFromPushingOnWhatOthersBringIt`.
- **2.** A payer who cheats could also make most budgets low, so the excuse itself now has a limit: twice what the median outbound peer has lately cost. `APeerThatCostsFarMoreThanTheRestIsDroppedEvenThen`.
  `NoOutboundPeerIsHeldBackWhenMostRunLowTogether` had let one peer overdraw by itself, which was this hole. Now the low peers overdraw together.
- **4.** A round's first page still does not wait, so the embargo needs its own rule: a stem that reached the pool as a backlog is launched anyway. `AStemThatTheNextHopHandsBackInABacklogIsStillLaunchedAndOnlyOnce`.
- **5.** `CannotGoOnPushingAShareThatAnotherPeerHasBeenGiven`.
- **6.** `GetsNoRefundForBodiesThatWereDatedTooFarAhead`. Refunding only what then reaches the pool was tried first. It kept an honest peer that was ahead of our ledger throttled, just when its payments were wanted.

Charging a needless copy to both peers that sent the body was considered for 1. A late pusher could then drain an honest peer, so it was not built.

## What failed

These ran for about 20 s each, after most of the fixes. The attackers were the nearest peers. They withheld everything, offered each id first, and sat on each request until just before its timeout.
They also claimed full pools, kept changing their distance, hinted at resyncs, and echoed the node's own payments.

| Victim | Attackers | Slowest of 8,000 payments in | Slowest own payment out |
| --- | --- | --- | --- |
| home | 1 | 0.76 s | 0.44 s |
| home | 3 | 0.92 s | 1.99 s |
| public | 1 | 0.05 s | 0.10 s |
| public | 3 | 0.57 s | 0.15 s |

The node was always `ready` and `watching`, on an open ledger, and refused no wallet. Whether an attacker was the first hop was left to chance.
About 37,000 well-formed messages with random and extreme fields crashed none of four nodes. Each stayed at 10 MB, and used about a second of CPU.

Hidden rivals, false gaps, missed sales and naming a sender were only looked for in the code. No way was found beyond 4.

## What is left

All but the first were found by reading, and not tried.

- In 5, an honest pusher can still be throttled while the attacker spends its own savings.
- A peer that is over 250 ms ahead of the pushers can still make their copies needless, as the announcer or by pages. Its own payments would do, at the price of their fees. Once most budgets are low, it may cost twice the median peer, which can exceed 2 GB a day.
- Declined entries outlive their link, a new link has a new quota, and entries dated far ahead never expire. So a peer that is dialled again and again can fill the shared table in about an hour. Honest peers' declined payments are then not remembered.
- A body that a block makes affordable is refunded even if it never comes.
- Each missed payment that arrives restarts the wait before a gap is reported. A peer that alone holds many confirmed payments can put off other gaps by handing over one every 9 s.
- Any change of subscription restarts the count of deliveries. So a peer that keeps changing its claimed distance is not demoted for pushing nothing. The delays above include that trick.

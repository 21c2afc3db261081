# A node noticed too late that its peers were gone

**Found by.** The swarm, by `3fb37f5`. The review of `3fb37f5` showed that its tests passed by luck.

**How it showed.** Hostile hops swallow both stems of a payment, which takes up to 6.5 s. If most public nodes then lose power, the payment was late at some home nodes.
The scenarios of swarm seeds 6836 and 52758 do that, and their tests passed by the luck of one seed. Seeds 141787 and 605731 were late in the same way.

**Cause.** Five delays added up.

- A node dialled only after it had dropped its silent peers, which takes 2.8 s. If half of them or all of them were silent, it took 5 s.
- The answers that dead peers owed looked like a queue on the node's own line. So all its timers grew, just when time was short.
- A request to a dead peer or a withholder kept the other peers waiting, and the next such request did so again.
- Three peers of eight were asked for no offers, though they might be the only ones left.
- A launch that had gone only to dead peers reached new ones by their tallies, up to 3 s later.

**Fix.** A peer has *stalled* when its answer is overdue and it says nothing else. With three stalled peers a node dials others, and closes a stalled link only once a new one is up.
So a fault of its own line costs it no link. It is then in a *hurry* for 4 s: all peers send offers, and three may be asked for one body.
A stalled peer's wait counts as a queue only if all have stalled. Nobody waits for a stalled peer, or for one that has lately withheld what it named. A new peer is sent the launches that may have been lost.
[The protocol](../../docs/protocol.md) has the rules. A sender's timers are unchanged.

| runs with a late payment, of 600 | before | after |
| --- | --- | --- |
| the scenario of seed 6836 | 221 | 3 |
| the scenario of seed 52758 | 45 | 1 |

The cost is in bytes. A hurry brings offers from three more peers, and at most 40 further bodies a second after the first 128. Three hostile outbound peers can keep a node in one.
Three peers that pause together for about a second may now be replaced, and a few more peers may see a sender's own launch.

Asking every quiet peer for a tally at the first sign was tried too. It gained nothing, and made slow peers all seem silent at the same moment.

Three peers that stall on purpose gain nothing lasting. Only a stalled link is closed, and a peer that returns takes back its own slot by rank.
That was tried on real nodes under AddressSanitizer, with listed and with discovered peers. The same three were paused 14 times. The other five were never dropped, and the node ended with its first eight.

**With six peers, two are enough.** Quiet links left six peers in place of eight, so three had become half of them. On `most-nodes-fail`, late runs rose from 2 to 11 of seeds 1 to 240.
With two they are 3. On the fresh seeds 1001 to 1400 they fell from 18 to 6, at `4eb8afec`. Two hostile peers can now make a node hurry, but that costs little.
On 3,000 nodes, `hostile` has 0.2 points more overhead at home, and `black-holes` and `slow-links` are the same to the last digit. Of 2,000 seeds of the swarm none failed, against one.

**What is left.** In the runs that are still late, the payment gets out after 6.5 s and the power fails within the next second or two. A new link and its first tally then take five round trips of 0.3 s, and the payment is under half a second late.
Seed 47 is the only late one of the first sixty, by 0.7 s. Its launch reaches one honest public node in time, and one home node gets it from there 3 s later.
Of 179 fresh seeds from 1001, none was late. Four of them were before [the sender's respite followed its own round trips](../reserve-hop.md#partitions).

`most-peers-lost` is late on 7 of the seeds 1001 to 1446. Six are late by under a second. On seed 1217 the launch reached one public node, and went on from there only 20 s later.

**Test.** The suite `Outage`, `PeerLinks.CloseAStalledLink…`, two tests of `Requests`, and `SwarmFindingWithOtherDice`, which runs 60 seeds of each scenario.

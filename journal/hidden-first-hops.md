# Spies must find hidden first hops for themselves

## The problem

[A prototype](study-first-hops.md#quiet-links-in-the-simulator) sends a node's own stems over two *quiet links*, which carry no fluff. Its gain rests on spies not knowing where those go.
But the estimators took every first hop for a known peer. So its figures were taken with `restarts` switched off, and with no attacker that looked for the links.
A design judged by its author's own weak spies would look good whatever it did. These spies were written before it was built.

## What spies get now

A run records quiet links apart from the graph. Spies are told of one only if it ends at a spy. A test moves all the others, and checks that no estimator's score changes.

| what they see | what it says | where |
| --- | --- | --- |
| A stem on a quiet link, or any stem or launch from a home node | That node owns the key. | `origins` |
| A spy's quiet link that gets nothing | Its node hardly owns a key whose first hop changed. | `quiet_hops` |
| A quiet link to a spy that opens in mid-run | Its node has lost a hop, and likelier owns a key whose hop went down just then. | `quiet_hops` |
| A payment that leaves by an ordinary peer | The rehearsal says how often that happens. | `origins` |
| A key that pauses | Its node was down, or all its known quiet links were closed. | `uptime` |
| Relays that prefer near next hops | The rehearsal says how much. | `next_hop_odds` |
| Addresses and free slots | Where quiet links go. | `probes` |

`restarts` follows a sender whose links are known as it does any other. All senders with hidden hops fit a route alike, so it follows one for them all.
No length of a sender's stem is ruled out. A relay's detour must still grow by two links, and `ways_to_clue.cpp` has to follow any change to that.

Keys that share a hidden first hop say more about that hop, but nothing about who dials it. Once links are known, `rivals` uses that they compete for its few diallers.

On today's relay nothing changed. Every estimator's every figure is the same before and after, on seeds 21 and 22 of three small runs:
black-holes on 1,400 nodes (11.8 and 12.8% named), combined-spies on 600 (19.7 and 23.6%), and waves of restarts on 600 (13.2 and 16.2%).

## Against the prototype

It has six peers and two quiet links, and refuses wallets while both hops are away. Each row is one run, and nothing was tuned on them. Shares are percent of payments.
*Handed* is the floor: the key at some time went straight to a spy. In the waves a fifth of the public nodes go down for 8 s, every 10 s on average, so seeds differ much.

| run | seed | handed | named | named if spies are told every quiet link |
| --- | --- | --- | --- | --- |
| black-holes, 4,200 nodes | 31 | 10.5 | 11.1 | 15.5 |
| | 32 | 10.3 | 10.6 | 14.7 |
| black-holes, 14,000 nodes | 35 | 10.6 | 10.9 | 15.0 |
| combined-spies, 16 s | 31 | 12.2 | 17.6 | 40.5 |
| | 32 | 10.1 | 16.1 | 39.3 |
| waves, 300 public and 1,800 home nodes | 31 | 13.9 | 14.0 | 50.8 |
| the same, and wallets retry | 32 | 14.9 | 14.9 | 45.1 |
| waves, 700 public and 1,400 home nodes | 31 | 14.3 | 14.5 | 70.5 |
| the same, and wallets retry | 32 | 12.6 | 12.6 | 61.2 |
| | 33 | not taken | 17.9 | not run |

**While the links are hidden, the study's figures hold.** In the waves `restarts` stays within half a point of the floor, and no reading of routes can do much better: a hop that is drawn at random says nothing of who drew it.
What is left is the floor itself, and on combined-spies the public senders who pass on a black hole's echo.

**But the figure grows with the waves.** Every key that has used both hops was handed to a spy with a chance of 19%. After 300 s of waves, with 700 senders among 300 public and 900 home nodes, 17.9% were handed and 18.3% named.
With a thousand senders one standard deviation is 1.2 points, so a long run will be over 20% on some seeds.

**A small leak undoes the gain.** In the waves on seed 32, knowing the links of one node in ten raised 14.9% to 20.2%. On seed 31 one in four raised 14.0% to 27.1%.

Two guesses were wrong. We expected `restarts` to beat `rivals` by far once links are known, as it does on today's relay. It gains 2 points at most, probably since a stem of two links leaves no ranks to remember.
And knowing of near next hops gained only 0.5 to 1.8 points with known links, and nothing with hidden ones.

## Today's discovery would give the links away

The prototype's links took no slot and came from no address book. So the probes were tried on the relay's own discovery, with two of each node's ordinary links withheld from the spies.
There are 60 public and 120 home nodes, and one seed. `tests/sim/probes_test.cpp` has all rows but the third.

| probe | who restarts | links that it could find | found | wrong guesses |
| --- | --- | --- | --- | --- |
| free slots | one home node at a time | 12 | 10 | 0 |
| free slots | four at a time, some of them twice or more | 164 | 33 | 2 |
| free slots | twelve at a time, in a shorter run | 130 | 0 | 0 |
| withdrawn addresses | three public nodes at a time | 53, all of public senders | 51 | 13 |

One restart of a home node shows both its hops, for as long as it keeps them. Real nodes restart one at a time far more often than in waves.
The probes are generous in one way: spies are told each answer twice a second, without having to hold the slots.

## Weeks of hops

`bench/hop_turnover.py` follows one key that pays all the time, with a tenth of the public nodes spies. It counts only hops that are spies, so it gives floors. Its rates are assumed, not measured.

| named in 7 days, if the sender | takes the stand-in at once | waits out restarts | waits, and stops after two hops |
| --- | --- | --- | --- |
| hops restart weekly, and never leave | 15.8% | 10.2% | 10.2% |
| they also leave after 30 days | 17.8% | 11.9% | 11.9%, and 2% stranded |
| they restart daily, and leave after 30 days | 22.2% | 11.9% | 11.9%, and 2% stranded |
| they restart daily, and leave after 7 days | 32.0% | 21.1% | 17.5%, and 21% stranded |
| as the second, and spies fill 90% of the honest nodes | 24.1% | 13.6% | 12.8%, and 2% stranded |
| as the second, and spies knock out a hop a day | 57.5% | 57.2% | 19.2%, and 80% stranded |
| both attacks | 96.8% | 96.5% | 20.5%, and 79% stranded |

In 90 days the second row becomes 54%, 44%, and 25% with 60% stranded. Spies never leave, so every replacement is one more draw, and the draws end only at a spy.
None of this is particular to quiet links: today's first hops are replaced too. Only a limit on hops bounds it, and that stops the sender instead.

## What a design with quiet links must guard against

- **Slots.** Whether a stranger is admitted must not depend on how many quiet links a node holds. A separate pool of slots can be probed and filled just the same, and `SimDiscovery::slots_taken` must then count it.
- **Addresses.** Nothing that happens on a quiet link may change what a node gives out. A public node gives out all 512 addresses that it has tried, so a hop drawn from those is one of 512 known ones. The estimators don't use that.
- **Full nodes.** A node that goes on to the next address when it is refused ends with spies, who are never full.
- **Knock-outs.** Spies that trace a stem know its first hop. Each one that they keep down is a new draw, so replacements need a slow, lasting limit.
- **Each way round.** A third hop, a peer as last resort and a launch by the sender all add to a floor that reaches 19% with two hops alone.
- **The record.** A quiet link that is left out of `Record::quiet_links` makes the estimators weaker without a word.

## Not built

Filling slots and knocking out hops exist only in that model. In the simulator, `fills_slots`, `poisons` and `insists` will meet quiet links as they are, but no spy floods handshakes or picks a hop to attack.
The estimators don't use which side of a partition a key pays on, or the round trips that a second attempt shows.

## Cost

Each key is weighed against every suspect. On a made-up record of 50,000 nodes that took 4 ms for each payment, with hidden hops or without, and the whole process 220 MiB.
So black-holes.toml at that size, with 36,000 senders, should take three to five CPU-minutes. At 14,000 nodes all the estimators took 15 s on two threads. That is keys times nodes, but so is the simulation, at far more for each. We left it.
`restarts` was not measured at that size. It needs 50 to 150 s on two or three crowded threads for most waves on 2,100 nodes, but about a quarter of a CPU-hour on seed 33, where it thinned 6 keys.
On seed 101 of rolling-restarts.toml it took three fifths of 580 CPU-seconds. Skipping the ways that can't lead to a clue (`efb6602f`) gained nothing, since with detours nearly all can.
Sampling more thinly at a repeated clue took it from 56 to 48% of a smaller run. That was not worth a change to what spies guess.

## Wallets that try again

Refused payments were never timed, so refusing made a design look quick. With `load.retry_for`, a wallet tries each second. In the waves on seed 32 the prototype refused 1.9% and 2.2% of the payments at first, and took them all in the end.
Its p99 to 99% of the nodes was 1.0 s from the acknowledgement, but 4.8 and 5.4 s from the first try. The slowest took 9.9 and 15.5 s.
On seed 33 it refused 8.0%, and p99 was 1.1 s against 8.5 s.

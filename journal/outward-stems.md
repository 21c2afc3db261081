# Stems that go outward, the same way every time

*Named* is the share of payments whose sender the best estimator gets right. The *floor* is the share whose first hop was a spy, about 10%. No readable stem can beat that.
[results.md](results.md) has the figures at full size.

## The problem

At `75cfe4c` each stem drew a new route. Every payment of a key was therefore a new clue, and all of the clues pointed back to one first hop. Spies named 22 to 29% of public senders whose key paid 100 times.
Stems also wove through home nodes and added a second at p99.

## Three designs

- **A random walk**, as in Dandelion++. Each stem draws its route, and each hop ends it with a chance of 40%.
- **Inward.** The prototype's design. The first hop passes the stem to one of its *inbound* peers, chosen by the payer's key, and that peer launches it. A public sender adds an outward hop first.
- **Outward.** Every hop is to an *outbound* peer, chosen by the payer's key. A home node's stem crosses two links, and a public node's three.

All three are in `281bd41`, as `protocol.routes=walk`, `inward` and `keyed`, with the same timers and the same first hops. `cf69e4e` removes the inward one. The walk stays among the lab's baselines.
These are seed 31, with loads of 10 to 16 s. One seed gives each share to within about 3 points.

| named, and seconds to 99% (p50 / p99) | black-holes, 4,200 nodes | busy-public-churn, 2,800 nodes | active-home, 2,800 nodes |
| --- | --- | --- | --- |
| random walk | 14.8%; 0.55 / 1.62 | 22.1%; 0.52 / 1.44 | 21.8%; 1.04 / 2.33 |
| inward | 12.5%; 0.60 / 1.56 | 13.5%; 0.63 / 1.09 | **43.7%**; 1.18 / 2.49 |
| **outward** | 12.2%; 0.55 / 1.48 | 11.4%; 0.56 / 1.03 | 14.0%; 1.04 / 2.04 |

The inward design fails where spies fill the spare inbound slots, which the prototype had never met. Half of a first hop's inbound peers are then spies, so half of all stems surface one hop from their
senders. The reason is general. **A node chooses its outbound peers, and anybody can become an inbound one.** So a stem should never depend on the second kind.

Going outward has three more benefits. Public nodes have the fastest links. No home node carries a stranger's stems, so a busy payer can't load one. And routes don't move when home nodes come and go.

Its cost is a smaller crowd. A sender hides among the nodes that are two links from the launcher: about 300 home nodes, but only 50 public ones. That is why a public sender's stem takes a third link.

## Counted hops

A stem says how many hops follow. So a spy that is a first hop knows it, and is certain of the sender. A coin at each hop would leave it some doubt about one payment, but none after a few with the same key.
We gave up that doubt for short, known stems, on which [the timers](stem-timers.md) depend. The spies' surest 5% of guesses went from 69% right to 100%.

## When a hop restarts

Keyed routes are at the floor only while they stay put. We expected churn among home nodes to be the danger, and it does not touch these routes at all. The danger was public nodes that restart.
Spies see who is down. If a key's launcher changes for exactly as long as node X is away, X is on that key's route. An independent attack wrote an estimator for this ([estimators.md](estimators.md)).

| change | scenario | named |
| --- | --- | --- |
| A stand-in first hop gets an ordinary stem | active-home, 14,000 nodes, 12 s | 17.0% |
| **It gets two hops more** | | 13.7% |
| A relay picks among whoever is connected | active-public, 7,000 nodes, 14 s | 25.8% |
| **It keeps an absent hop's place, and detours take two hops more** | | 23.4% |
| The same, with `stem_hops=3` | | 23.0% |
| Longer timers instead (1.2 s and 2.5 s) | | 22.6%, and some payments never arrived in the run |
| No restarts at all | | 16.4% |

The floor of the active-public rows is 11.8%. The 25.8% and the 22.6% are from before the estimator learned the new rules, which added 0.6 points.

That left active-public over 20%, and broke the fifth promise. We guessed that the clue was simply who was down. It was under half of the story.

## What gave senders away

We logged every hop and launch of every payment, and sorted the keys by the worst thing that had happened to them. Each figure is the points of hit rate that a cause adds, among senders that stayed up.

| cause | public, before | after | home, before | after |
| --- | --- | --- | --- | --- |
| The first hop restarted, and a stand-in was a spy | 0.8 | 0.7 | 1.0 | 1.1 |
| It restarted, and the routes gave the sender away | 2.2 | 1.3 | 1.1 | 0.9 |
| The second hop restarted | 1.0 | 0.6 | 0.1 | 0.1 |
| Nothing restarted, but the sender's timer ran out | 1.0 | 0.3 | 2.0 | 0.9 |
| Nothing restarted, but the first hop's did | 0.3 | 0.2 | 0 | 0 |
| The second hop is a spy | 1.3 | 1.5 | 0.3 | 0.3 |
| The launchers alone | 0.7 | 0.5 | 0.8 | 0.8 |
| **All, over the floor** | **7.2** | **4.9** | **5.2** | **3.9** |

The public runs are seeds 1 to 3 of this command. Most home nodes are left out, which saves time and keeps the public senders' crowd.

```sh
larkspur-lab sim scenarios/active-public.toml --seed 1 --set network.public=1400 --set network.home=1400 \
  --set network.max_inbound=32 --set load.senders=700 --set load.rate=200 --set load.seconds=30 --set fault.0.at=10 --set drain=8
```

The home runs are seeds 1 and 2 of active-home.toml, with 500 and 3,000 nodes, 80 slots and 1,000 senders. The rules were tuned on these seeds. [Fresh ones](#on-fresh-seeds) are below.

The logs showed three things.

- **The return leaked more than the outage.** A node that restarts loses its slots to the spies, and wins its old peers back one by one, if at all. Each moved the route of whoever had gone back to it, until spies knew that node.
  So a sender now keeps to its stand-in for ten minutes.
- **Stand-ins and detours went to peers that had just been dialled.** Those are dropped when the absent one returns, which moved the route once more. Both now go to lasting peers.
- **The timers fired out of order**, with or without restarts. [stem-timers.md](stem-timers.md#keeping-the-timers-in-order) has that part.

`restarts` was taught the new rules for stand-ins and detours.

| tried, on public seeds 1 and 2 | points over the floor | |
| --- | --- | --- |
| Before | 8.1 | |
| **Now** | 5.2 | |
| Detours of four hops more, not two | 5.3 | And 0.6 s slower at p99. What is left comes from spies on a detour's first hops, which no length helps. |
| The ten minutes cut to 20 s, in a run of 50 s | 6.2 | This is no design, but a look past the ten minutes. By then senders have gone back and relays have replaced lost peers, which costs a point. No scenario is long enough to show that. |

We did not build these:

- **Waiting for the hop.** The promise of ten seconds leaves about a second for it, and restarts take longer.
- **Dialling the second hop** while the first is away. The sender does not know that node, and it is as likely to be a spy as any stand-in.
- **Hiding the hop count.** A spy would guess that it is the first or second hop, and be right as often as now.
- **Keeping a public sender's own payment out of its pool when it is echoed.** That would win 4.6 points on dropping-spies.toml. But any spy on the stem could then hand the payment to each suspect, and see which one does not pass it on.

## On fresh seeds

| run | floor | named, of senders that stayed up | with those that restarted |
| --- | --- | --- | --- |
| active-public, 14,000 nodes and all 120 s, seed 41 | 9.4% | **14.3%** | 17.7% |
| active-public, 2,000 public and 2,000 home nodes, 40 s, seed 43 | 9.0% | 16.8% | 18.7% |
| the same, seed 44 | 11.7% | 17.3% | 19.8% |
| active-home, 14,000 nodes and all 120 s, seed 45 | 9.4% | **13.0%** | |
| active-home, 14,000 nodes, 30 s, seed 42 | | 13.7% | |

So the promise holds, by a margin that an unlucky floor could use up. It does not cover senders whose own node restarted, and spies name nearly half of those.

The first run at full length never ended. After many changes of place, a suspect's weight in `restarts` rounded to nothing, and it then followed every way from there. It now rules such a suspect out.

## Two defects of the old first hops

- A crash or a hostile peer could make a node draw new ones without limit. New hops are now ranked under a lasting secret, and no more than three connected peers are ever first hops.
- A hop was known by its link. A spy that hung up and was dialled again then took both of a sender's attempts. It is now known by its address.

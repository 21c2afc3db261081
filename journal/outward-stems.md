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

**So active-public is still over 20%**, and the fifth promise is broken there. Leaving out senders whose own node restarted, it is 21.0%. One short run at full size gave 16.7%, on a floor of 8.7%. So the spies gain eight or nine points, and the seed decides the rest. A longer stem does not help, since the clue is who was down and not who launched.
We did not try holding a key's payments until its hop is back, because that would break the promise of ten seconds.

## Two defects of the old first hops

- A crash or a hostile peer could make a node draw new ones without limit. New hops are now ranked under a lasting secret, and no more than three connected peers are ever first hops.
- A hop was known by its link. A spy that hung up and was dialled again then took both of a sender's attempts. It is now known by its address.

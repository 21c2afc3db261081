# A hidden reserve serves when both hops fail

## The problem

A sender whose quiet hops failed it turned to its peers, or launched the payment itself. [Three attacks](attacks-on-quiet-links.md) used that: knock-outs, repeated partitions, and a peer that holds a first payment back.

## Knock-outs

Three knock-outs named 23 of 36 senders, where four draws at one in ten would name 12. Spies know the peer graph, and two peers that have served one key leave few suspects.

| option | outcome |
| --- | --- |
| One lasting peer, replaced once a week at most | Once it is knocked out too, the node must refuse wallets for a week or launch its payments itself. The fourth promise allows 20 s. Not built. |
| A third quiet link that is always up | It costs a peer, or a ninth link, and only moves the problem on by one. Not built. |
| Dial a third whenever both hops are down | A spy that is dialled learns when this node's hops went down, though it may never have paid. Not built. |
| **Dial a third when a payment is about to need it, or after 15.5 s** | Chosen. The node remembers it, and draws another only if it is absent. |

Peers now serve only if no reserve is up in time. By arithmetic, three knock-outs then name 34%. We did not run that attack again, and only unit tests show that no peer is used.
No design that keeps the fourth promise can stop each knock-out from being a draw.

At first one failed dial made the node forget its reserve, so each partition was a draw too. It is now kept until a successor has had a payment. A search that finds none slows to one turn in 8 s.

## Partitions

We logged every attempt of 500 busy keys, through eight cuts of 6 s among 100 public nodes. *Exposure* is the chance that some node which a key was shown to is a spy, at one in ten.
It varies far less than the share that is named. Each row is seed 1, which we worked with.

| the sender | keys with three hops or more | keys that it launched itself | exposure | slowest payment |
| --- | --- | --- | --- | --- |
| as before | 173 | 14 | 21.3% | 6.0 s |
| has a reserve, forgives a hop that turns out to be away, and waits longer while peers stall | 157 | 5 | 20.5% | 5.9 s |
| **also waits 1.5 s longer if both hops are away** | 100 | 4 | 19.0% | 7.3 s |
| waits until a hop is back | 2 | 2 | 16.9% | 8.5 s |

Before, two hops that were just cut off could pass for black holes. The node then sent by peers for ten minutes.

The last row breaks the second promise. A node can't tell a cut from two hops that have lost power, and then its payment is due in 10 s.
Even the 1.5 s were too much on links of 150 ms: 20 of 60 runs of `most-peers-lost.toml` broke a promise, against 2. So that wait shrinks with distance and queues, and is nothing there. Two of 30 then did.

That distance was only what the peers reported. In `most-nodes-fail.toml` some nodes with round trips of 300 ms were told of none, and waited the full 1.5 s. Seeds 39 and 56 were late by it.
So the wait also shrinks with the node's own usual round trip, from 200 ms, and is nothing at 300 ms.

With spies, `short-partitions.toml` on seed 713 went from 21.3 to 18.5% named. **That gain depends on the length of the cuts.** Those of 8 s outlast the wait.
The cause is that a node acknowledges payments for up to 2.8 s after both hops are cut off. Keep-alives twice a second would halve that, by our reckoning, for a third more traffic on an idle node.
We left it, since [the sides of the cuts](../docs/threat-model.md#so-do-partitions) name more senders than any route does.
So only longer waits were really tried against such cuts, and they broke the second promise. Quicker keep-alives were never built.

The `refused_needlessly` of those runs were the judge's fault. It joined outages that were under 5 s apart. Seed 713 had 12, and has none.

### A later last resort

At `af0fb78d`, seed 75001 named 25.2%, and 31% of the keys had met three hops or more. Two thirds of those had paid early in a cut, and went to a spare after 5.5 s, just before their hops were back.
A quick network needs no 2.5 s for a spare. So it now gets 1.3 s, and the deadline stands. This is that scenario with 700 nodes and no spies, on seed 1.

| a spare is asked after | keys with three hops or more | exposure | slowest payment |
| --- | --- | --- | --- |
| 5.5 s | 31% | 20.9% | 8.1 s |
| 6.7 s | 12% | 18.8% | 8.4 s |
| 7.0 s | 10% | 18.6% | 8.7 s |
| **6.7 s unless a hop has hung up**, with [the other changes](standing-in.md#the-tail-at-full-size) | 16% | 19.3% | 8.2 s |

In waves of restarts it gained nothing and cost 1.1 s, so hops that hang up are left out. Longer cuts outlast this wait too.
**It is unlikely to bring that run under 20%**, which was not repeated. Nine keys in ten use both hops, which is an exposure of 18%, and the sides of the cuts add 2.6 points.

## A peer that holds a first payment back

A home node has two sources for each payment. If one keeps quiet, the second witness must come from a tally, and that can take longer than both attempts.
Waiting for it would slow the payments that two black holes swallow, which are the slowest already. Asking for a tally at once would show who is waiting.

So the node launches as early as before, but not at that payment's sources. A peer that can delay the return never sees the launch, and one that sees it could not delay it.
`bench/source_probe.py` named 2 of 36 new home senders by keeping quiet. It now names 0 of 96, and nobody in 448 payments of all kinds, at a load average of 120.
Among black holes on 2,000 nodes, the slowest payment took 1.44 s before and after, on seed 4821.

## The slowest payments among withholders

In hostile.toml on 800 nodes, seed 101, the slowest payment waited 2.7 s for each of two hops that swallowed it, since an earlier one had come back.
The first wait outlasts the tallies, and so shows that the payment is not out. The second hop now gets 1.2 s, and the slowest went from 6.2 to 4.7 s. In the partitions above, exposure went from 19.0 to 19.3%.

The next slowest had one hop that swallows and one that stays away, and each of their payments waited 4 s for the last resort. Spares now serve there after 17 s.
Letting them serve at once raised the exposure to 19.7%.

## A reserve that swallows

It was never replaced, so peers served in its place. The relay now drops it once another hop has delivered, which shows that the fault is not the sender's own. Discovery then draws a successor.
Each is another chance of a spy, so that happens once in ten minutes at most. A peer still carries the payments in between. Only unit tests show this, and its effect on the share named was not measured.

# Further attacks on quiet links

## The problem

[The lab's spies](hidden-first-hops.md) were written before [quiet links](quiet-stems.md) and [their discovery](quiet-discovery.md) were built. So we read the finished code for what those spies don't use, and measured the likeliest.

Quiet links beat `185ce3b3` under repeated partitions and knock-outs. But the table of quiet places shows where they go, and repeated partitions break the fifth promise.
What we did about it is in [the table of places](quiet-places.md) and [the reserve](reserve-hop.md).

## Method

Everything was simulated at `71046305`, with discovery. Unless we say otherwise, there are 200 public and 600 home nodes, a tenth of them spies, and a supernode.
Senders are home nodes. Shares are of keys, pooled over seeds 701 to 703, and nothing was tuned on them.

Commit `624d01c5` has the patches of the lab, `bench/quiet_trials/` and `larkspur-lab places`. The same patches went into the lab of `185ce3b3`. A cure was tried only where it has a figure.

## The table of places shows who holds one

An eviction cuts all network groups down to the same number of places, give or take one. A sender's place counts towards its group's number, even if its age protects it.
So spies dial a node evenly from several groups, and count their own links that survive. A group in which they keep two fewer has a sender in it. Nobody has to restart or pay.

We ran the real `QuietPlaces` alone, on seeds 1 to 200. It held 14 senders, of whom 4 were in the spies' 48 groups. Spies saw only their own links close.

| dials to the node | senders' groups found, of 800 | wrong guesses, of 8,800 |
| --- | --- | --- |
| 300 | 62% | 0 |
| 1,000 | 89% | 0 |
| 3,000 | 96% | 0 |

Spies need an address in the sender's /16, and must probe each public node. They learn only the group, so other nodes in it still give cover.
We did not feed this to the estimators. [Against the prototype](hidden-first-hops.md#against-the-prototype), knowing the links of one node in ten raised 15% to 20% in waves of restarts.

**Spies who came first can also evict senders.** They need the 64 oldest places, which they have against any sender that comes after them.
With 3,000 dials in about 30 s, they evicted none of the senders from 48 groups, 51% from 128 groups and 93% from 1,000. Each of those lost its link 24 to 41 times on average.
A payment in such a gap goes to the stand-in. Senders who came first were never evicted.

| cure that we tried | what the probe finds | senders evicted from 48 groups, if spies came first |
| --- | --- | --- |
| Add a lasting secret, from 0 to 3, to each group's count | It accuses 98% of the right groups and 73% of the others, so some leak stays. | 33% |
| Share places among machines, and not groups | It accuses all groups alike. | 98% |

Neither is good enough. We would next leave the oldest quarter out of their groups' counts, which is one line. That should hide senders who came first, but not the others.

## Partitions

Each cuts off a fresh three nodes in ten. Spies only listen, and each of 200 keys pays every 2.5 s on average.
A stem can't cross a cut, so a payment surfaces on its sender's side. *By sides* names a key that was handed to a spy, and otherwise the home node whose sides fit best. It is told each node's side, as the supernode's links would show it.

| partitions | the lab's best estimator | by sides | `185ce3b3`: the lab's | by sides |
| --- | --- | --- | --- | --- |
| one of 30 s | 16.5% | 16.2% | 14.8% | 14.2% |
| 8 of 6 s, one every 10 s | 26.8% | 33.8% | 36.7% | 41.8% |
| 24 of those, on seed 701 alone | 37.5% | 97.0% | 40.0% | 98.5% |

**The judge already fails eight partitions.** `short-partitions.toml` has 1,050 senders among 1,200 home nodes, who pay every 6.6 s with `--set load.rate=160`. It uses no patch.
On seeds 711 to 713 spies named 20.3, 20.1 and 21.3% of the payments. At `185ce3b3` they named 30.8, 30.7 and 29.7%.

Nearly every key uses its stand-in. And a hop beyond a cut is not yet known to be away, so the node takes a payment, and after 4 s gives it to a peer.
In the table's second row, 55% of the keys with an honest first hop used a third one.

We would hold such a payment while both hops are silent, for as long as wallets are refused. That makes it late on its own side, and two hops alone still give 19%.
No route hides the sides. Like uptime, they belong in the threat model and among the estimators.

All six runs of eight partitions with quiet links also had 4 to 24 `refused_needlessly`. We looked at one, and suspect the judge.
It counts a hop as away for 5 s after a heal, so it takes cuts that are 4 s apart for one outage of over 20 s.

## Knocking out hops

On each seed we took 12 of 60 busy keys that were not named. We crashed the first hop that each was using at 6 s, then at 12 s, and then at 38 s. Those stayed down until 51 s.
Spies were told which node to crash, so this leaves out the cost of finding it. *Traced* also tells them each later first hop, and they look for the node that has all those as peers.

| hops knocked out | named of 36 | traced | `185ce3b3`: named | traced |
| --- | --- | --- | --- | --- |
| one | 5 | 5 | 7 | 24 |
| two | 10 | 9 | 15 | 35 |
| three | 23 | 28 | 22 | 36 |

So quiet links cost such spies one or two more knock-outs. **The weekly limit does not slow them**, since peers serve after 17 s, and a peer that is lost has a successor at once.
We would let only one lasting peer serve, and replace it under the same limit. With that one gone too, a node must refuse wallets or be named.

## Spies that hold back first payments

Every eighth payment is the only one of a new sender, 1,590 in all. Spies neither push, offer nor serve those, and treat the others well, so that a node has little cause to think that its pushers lag.
The last two columns are of the senders whose first hop is honest.

| spies | first hop a spy | named | tried a second hop | launched it themselves |
| --- | --- | --- | --- | --- |
| listen | 10.2% | 10.6% | 0.1% | 0 |
| hold back | 10.2% | 12.5% | 7.9% | 1.8% |
| swallow stems | 10.2% | 10.4% | 2.2% | 0 |
| do both | 10.2% | 12.4% | 7.6% | 1.8% |
| listen, at `185ce3b3` | 8.9% | 11.3% | 0 | 0 |
| hold back, at `185ce3b3` | 8.9% | 12.5% | 2.0% | 1.3% |

It gains two points, and so undoes what quiet links gain here. Before it launches, a sender could wait for one round of tallies. That would delay the payments that two black holes swallow, which are the slowest already.

## What gained nothing

We expected that spies could make an honest hop look like a swallower. They swallowed stems and held back every eighth payment of 600 busy keys.
Of 545 with an honest first hop, 12 used a second and one a third. Spies named 9.5%, where 9.2% had a spy as their first hop.

We only read relaunch marks and pulses, and found no leak. A home node never relaunches, and a mark leads back to the launcher, whom the supernode sees anyway. Pulses are sent only under heavy load or lag.

## Not measured

Floods of handshakes, and whether a peer that fills a sender's upload can see the gap that a stem leaves. Nor did we try public senders, or these attacks together.

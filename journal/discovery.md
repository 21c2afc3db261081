# Choosing peers

## The problem

Privacy rests on the attacker's share of first hops, so the share of outbound links that an attacker can win matters
as much as the stem does. Three things push it above the attacker's share of the public nodes. These are arguments,
not measurements; only the design that was chosen was built.

- **Repetition.** If a node draws from what it was told, a peer that names only accomplices counts for as much as one
  that names a fair sample, and honest nodes pass the bias on.
- **Staying put.** If a link is redrawn only when it breaks, an attacker who never leaves collects the links of honest
  nodes that do.
- **Coming first.** Links drawn while a book is small go to whoever was known early.

A fourth problem looked separate: two sides of a partition that have refilled their slots have no reason to meet.

## The choice

Each node ranks network groups by a secret keyed hash, and always wants the best eight that are up. This is the
min-wise sampler of Brahms (Bortnikov et al., 2008), used for the links themselves. Repetition can't change a rank, a
newcomer displaces an attacker as readily as anybody, and early links give way as the book grows. After a partition
the missing peers still rank best, so they take their slots back; after a restart the same key gives the same peers.

From Bitcoin Core come the groups, buckets by teller, testing before trusting, and evicting from the largest group. Its
random draw from the buckets is what we left. Its anchors fall out of the ranks. We evict less readily than it does,
since each eviction sends an honest node to a peer that may be a spy.

What is left to an attacker is that all of its nodes are known to everybody, and honest ones only to most. With a share
*a* of the public nodes, and a share *c* of the honest ones known, it gets *a* / (*a* + (1 − *a*) *c*) of the links.
That is why answers are large (512 addresses, 9 kB), and why a young node asks often: under 15% needs *c* above 0.63.
In a network several times larger than 2,000 public nodes, the same asking gives a smaller *c*.

The price is that a newcomer to the network breaks some healthy links. The wallet's first hop is exempt, because each
new one is a new chance of meeting a spy.

## What failed

At first a home node never went back to its seeds once it had links. At full size, with 10% of the public nodes
poisoning, their share of the links was 10.7%, but 8 nodes had *only* poisoners as peers, where chance gives none.
Presumably they had asked the seeds before those knew anybody else, and from then on every rumour led to another
poisoner. Now a node returns to its seeds whenever its age has quadrupled. The mean had hidden this, and the lab's
count of eclipsed nodes showed it.

Random scenarios with discovery turned on crashed the simulator: an adversary echoed on a connection that was only a
visit, which its relay had never been shown. That was the lab's bug, not the node's.

## Finding a seed again

With one seed, 13 of 1,000 random scenarios were late (`swarm --seeds 1..1000 --set discovery.seeds=1`). A wiped node
knows only its seed, and its waits doubled, which added up to half to the seed's outage. Now it waits a 32nd of the
outage so far, and public nodes do the same for missing peers, which is how a wiped seed learns of the network again.

| retries of a seed | late, of 1,000 | 14,000 nodes form in | poisoners' share after forming |
| --- | --- | --- | --- |
| doubling from 1 s | 13 | 30 s | 10.3% |
| a 32nd of the absence | 6 (at least 500 ms apart) | 75 s (250 ms) | 13.2%, and 11 nodes eclipsed |
| the same, but doubling if the seed took the connection | 7 | 30 s | 10.3% |

The second row passed every small test. At full size the retries kept the three seeds from answering, presumably by
pushing each other out of their lobbies. It also let 21 missing seeds use up all of a node's dials (swarm seed 31390), so
seeds now get half at most.

In each of the seven that remain, a wiped node's only seed is down too. In 335, 488, 655 and 933 it is still down at the
deadline, or within 0.2 s of it, and no design could help. In 95, 879 and 966 it returns, itself wiped, 2 to 4 s before, and the
payments are late by 3 s or less. The judge then excused none of them, and [now excuses the time without a seed](bugs/wiped-without-a-seed.md). Three in ten swarm scenarios use discovery, from one
or three seeds.

Those three looked fixable, and were traced. Discovery is not where their time goes: it links the node 0.1 to 1.6 s after the seed is back. Then an own payment waits
1 s for the node's other peers, and in each of the three a stem is swallowed. Two changes were tried, and neither was kept:

| slowest payment, s | 95 | 879 | 966 |
| --- | --- | --- | --- |
| as it is | 10.3 | 13.8 | 11.4 |
| after an outage, ask the seed for a link at once, with no visit first | 9.7 | 12.7 | 11.5 |
| own payments don't wait for the other peers | 9.1 | 11.8 | 9.2 |
| both | 9.3 | 10.9 | 8.5 |

The first saves one connection, 60 ms in seed 95, so that pass is luck. Both make it likelier that the seed becomes a wiped node's lasting first hop, which would let whoever
runs a seed see newcomers' payments first.

## A small side

On a 4% side of a partition one home node stayed alone until the heal. Every teller's bucket keeps the best ranks, which are the same for all tellers, so sixteen buckets
hold few more addresses than two. If a hundred are known, all of them are on the other side for one node in 60. A bucket now also keeps 32 *spares* of any rank, which a node
with under two links tries once each. A liar can spoil only its own.

The unit test for it found a second cause. Contacts that were down had their turn whenever an even number of dials was under way, and where dials are refused at once
that is always, so they took every dial. They now alternate with the untried. Then the `discovery` fuzz target got over 64 dials under way, and there is now one limit on all kinds.

small-side.toml with 500 public and 3,000 home nodes, 5 tx/s, `discovery.seeds=3` and `discovery.forming=60`, before and after these and [outages.md](outages.md):

| side | seed | seconds to every node: p99 / max | late |
| --- | --- | --- | --- |
| 4% | 1 | 23.1 / 31.4 → 6.9 / 15.1 | none |
| 4% | 2 | 3.6 / 10.1 → 3.6 / 10.1 | none |
| 4% | 3 | 3.2 / 3.6 → 3.8 / 3.9 | none |
| 2% | 1 | 20.7 / 32.4 → 3.7 / 12.1 | 4 → none |

At full size poisoning.toml still forms in 30 s, with 10.4% of the links to poisoners and nobody eclipsed. The spares take 9 kB a node.
[A later fix](bugs/tiny-side-falls-apart.md) saves them across restarts, and holds sides of 1% together.

## When slots are scarce

In scarce-slots.toml, 80 of 100 public nodes lose power, and the rest have room for under four links a node. Three of four
seeds broke a promise, with some node alone for up to 40 s. A full node evicts only once in 2 s, and every node with
under four links, which was about half of them, competed for that. Nor was anybody evicted in the first 10 s, since all the
candidates were new. Now only a node with fewer than two links insists; it goes back first to peers that said they were
full, rather than wait on dead ones; and only a peer that had to insist is safe for 10 s. Seeds 1 to 8 then kept every
promise, and the slowest payment reached the last node in 11.0 s.

The siege failed twice in three runs on a machine loaded to twice its cores. There the victim's slots filled, which they
otherwise don't, and its honest peers, all at 127.0.0.1, were the largest group. The same would befall peers behind one
carrier's NAT. The oldest quarter of the peers no longer counts towards a group.

## Measured

Scenario seed 1, once each, on a machine that other work kept saturated. The first four have the `src/peers` of `109af3f`.

| run | result |
| --- | --- |
| `sim scenarios/churn.toml`: 14,000 nodes started at once from 3 seeds, 1% replaced a minute, 5 tx/s | Formed in 30 s. No violation; p99 to 99% of nodes 1.8 s; the slowest newcomer caught up in 2.8 s. |
| `testnet scenarios/one-seed.toml`: 300 processes, the seed killed, the same churn, 10 tx/s | Formed in 3.7 s. No violation; p99 2.1 s. |
| `sim scenarios/poisoning.toml`: an hour, 10% of the public nodes, honest nodes churning | 10.3% of honest outbound links at the start and 11.1% at the end; nobody eclipsed, no violation. It takes 33 CPU minutes. |
| `LARKSPUR_SIEGE=full pytest -s tests/process/test_siege.py -k honest`, three runs | No honest link lost. The slowest of 12,000 payments took 1.7 to 2.5 s, and the victim 27 MiB. |
| `swarm --seeds 40001..41500`, at `109af3f` | No violation. |
| `scripts/fuzz run --minutes 8 discovery`, at `109af3f` | No finding. |
| `sim scenarios/spies.toml --set discovery.seeds=3 --set discovery.forming=60`, before these changes | Best hit rate 12.5% (home 13.0%, public 13.1%), best precision 11.1%. |
| `partition.toml` on 100 public and 300 home nodes from 3 seeds, cut for 15 minutes, 2 tx/s, likewise | Caught up 3.7 s after the heal. |

### Where poisoning levels off

The share rises because every poisoner is known to all, and an honest newcomer at first only to some. So it should stop once the
nodes' ages have settled, which takes about their mean life of 100 minutes. Four hours with the same 2,000 public nodes and 1,000
at home show that (`sim scenarios/poisoning.toml --set network.home=1000 --set load.seconds=14400 --set load.rate=0.002`, with
the `src/peers` of `3fde6ea`; `discovery.by_minute` in its JSON):

| minute | 15 | 30 | 60 | 90 | 120 | 180 | 240 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| poisoners' share of home nodes' links, % | 10.7 | 10.8 | 11.5 | 11.4 | 11.4 | 11.4 | 11.2 |
| of all honest links | 10.4 | 10.4 | 10.8 | 10.7 | 10.5 | 10.2 | 10.4 |

Nobody was eclipsed at those times. With six home nodes to each public one, that works out at about 11.3%.

## What it costs, and what is still weak

- In the poisoning hour, when every node was young, discovery cost a home node 570 kB, about as much as keep-alives and
  tallies. A settled node in a stable network dials 48 times a day, which works out at 0.5 MB. A whole day under churn
  was not measured.
- A home node that outlives its honest first hops keeps drawing new ones, and a poisoner, once drawn, never leaves. So in
  the end that one link of eight is the attacker's. This is the price of a lasting first hop, and is an argument only: in
  the runs above, home nodes live no longer than public ones.
- A wiped node whose seeds are all down stays alone until one returns. Give a node several.
- On one address, such as loopback, eviction can't tell an attacker who imitates a node from honest nodes. A newcomer
  then gets in only while it has fewer than two links.
- Groups are prefixes, not autonomous systems, and a group weighs the same however many nodes it has. The simulator
  gives nearly every node a group of its own, so only unit tests cover shared groups.

## Strangers that take every turn

A full node lets one urgent newcomer in every 2 s. An independent attacker filled the slots of four public nodes and redialled 100 times a second. It took every
turn, and a restarted home node had no peer for 40 s. The node also evicted whoever had sent a transaction longest ago, and an empty `Stem` counted.

Nothing that a stranger can repeat or fake should decide who stays. So usefulness is gone, and each network group has a secret rank. A newcomer from a group with
no slot may displace a worse-ranked peer of the younger half without a turn. Our first version let a well-ranked group do so again and again, and only 3 of 20 honest newcomers
kept a slot against 150 hostile groups.

This bounds the attack by the attacker's groups, and does not end it. On loopback every address is a group, so the attacker's script, which never reuses an address, still wins.
Only a cost for each link, such as proof of work, would help against unlimited addresses. We did not build that. A peer that restarts [now keeps its place](bugs/no-place-for-a-returning-peer.md).

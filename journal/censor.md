# The censor

An audit kept payments from spreading with one address and no coins. None of the lab's hostile peers had found that, because each wraps an
honest relay. So the [`censor`](../lab/adversary/censor.hpp) is a client of its own, and the simulator and the testnet run the same class.

## How it is run

One instance attacks one public node. The instances share only the ids that they have heard. In the simulator each is a host, so they run in
parallel, and ids are passed between them between windows of time. A seed therefore gives the same run on any number of threads.

- One host for the whole censor would put 30,000 links on one thread. This was not tried.
- On real sockets it can't use `PeerLinks`, which holds one link to an address and backs off. It has a small loop of its own.
- A real node gives one machine 15 of its 120 slots. Simulated nodes without discovery did not, so they now apply that limit too.
- At most four links to a node make offers. The rest stay clean, to replace them.

## What it does to each fetcher

`larkspur-lab sim scenarios/censor.toml`, with `--set network.public=200 --set network.home=1200` for 1,400 nodes. Each of those has 1,260
payments. Times are to 99% of the nodes.

| nodes | code | scenario | p50 | p99 | hit rate | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 1,400 | the old fetcher, no limit for one machine | censor | 41 s | never | 11.6% | 1,260 late, 1,260 lost, 1 private |
| 1,400 | `ec9bff0` with `link-owns-request.patch` | censor | never | never | 11.0% | 1,260 late, 1,260 lost |
| 1,400, seeds 1 to 5 | `ec9bff0` | censor | 1.38 to 1.51 s | 2.14 to 2.22 s | 9.7 to 12.2% | none |
| | | spies | 0.99 to 1.04 s | 1.88 to 1.94 s | 10.2 to 12.0% | none |
| 14,000 | the new fetcher, before the fix below | censor | 1.86 s | 3.07 s | 10.6% | none |
| 14,000 | with that fix | censor | 1.57 s | 2.32 s | 10.6% | none |
| | | spies | 1.12 s | 2.02 s | 10.6% | none |

The full-size run takes 540 CPU-seconds and 5.0 GiB, against 330 and 4.2 for spies.toml. On 40 real processes, the old fetcher made 26 of 36
payments late and lost 22. The new one broke no promise, with a p99 of 1.9 s.

## It found another defect

With the new fetcher, p99 was still 1.05 s above that of spies.toml. I blamed the fetcher's timers, and was wrong. Cutting `inbound_head_start`
to 50 ms or `request_timeout` to 500 ms, or turning witnesses off, left it between 2.8 and 3.0 s.

The slowest payment had reached the public nodes promptly. Two dozen home nodes were never pushed it, and found it in a tally a second or two
later. A public node states a lag, which it took from its round trips to all peers that claim to listen. The censor's links come and go, so they
kept changing that figure. Home nodes choose their pushers by it, and each change of pusher leaves a gap.

The lag now comes from outbound peers alone (`2562882`). That took p99 from 3.07 s to 2.32 s, and left spies.toml at 2.02 s.
`Distance.InboundPeersCannotChangeTheLagThatAPublicNodeStates` tests it.

## What it still gains

- **It swallows stems.** Its 15 links are about a fifth of a node's inbound peers. More stems then wait for an embargo, which is the likely
  reason for the slower median.
- **The spies know better when they are right.** The hit rate does not move, but that of their surest 5% of guesses rises from 65% to 93%.
- **More addresses would gain more.** Before the limit for one machine, it took every spare slot. The new fetcher kept p99 at 2.2 s, but the hit
  rate for public senders was 27%, against 15% without it. That is one seed with 180 such senders, where seeds alone range from 12% to 19%.

The estimators know of one link from the censor to each public node. Telling them of all 15 moved no hit rate by more than 0.2 points in five seeds.

## A mistake in the role

At first it repeated every id that any node offered. In the swarm it met a flooder, and relayed its false ids: one seed took 157 s and 5 GiB.
It now ignores what flooders offer.

## The audit's attacks as tests

[test_attacks.py](../tests/process/test_attacks.py) runs the audit's four attacks on real nodes, as nine tests. All nine fail on `7e3e83d`,
which has the new greeting and the old logic. To repeat that, build that commit and point `LARKSPUR_BUILD` at its programs.

The test of unmasking passed on the old logic at first. Its sender had one outbound peer, so it fluffed its own payments after one embargo, which
was inside the test's limit of two. The sender now has two first hops.

# Where the time goes

The main job is `black-holes.toml`: 14,000 nodes, of which 5% swallow stems, and one payment from each honest node. This is seed 70101, which was fresh, with the relay of `3c194a95`.

**The full-size figures are simulated.** The simulator runs the relay that ships, on virtual time. Latency comes from `lab/world.toml`, and lines lose nothing.
Processors and disks are charged fixed prices: 15 µs a payment, 8 µs a frame and 2 ms a sync. So their rows count those prices along each path. [Real nodes](#real-nodes) ran only thirty at a time.

```sh
build/larkspur-lab sim scenarios/black-holes.toml --seed 70101 --timesheets sheets.jsonl   # 9 GB, and 17 CPU-minutes on a busy machine
python3 bench/where_time_goes.py sheets.jsonl
```

## The time, and its floor

Times run from the wallet's first try. All 11,900 payments were acknowledged at that try, and reached every honest node. Spies named 11.0%.

| seconds to 99% of the nodes | typical | slowest 1% | slowest |
| --- | --- | --- | --- |
| measured | 0.461 | 1.103 | 3.904 |
| floor: the sender broadcasts | 0.162 | 0.162 | 0.234 |
| floor: two hops first | 0.232 | 0.409 | 0.473 |
| floor: and 5% black holes | 0.238 | 0.492 | 0.842 |

The floor counts latency alone. The launcher has a direct link to every node, and nothing waits for a batch, a line or a processor.
The last row notices each black hole at the instant that the payment should have come back. Each floor is the median of 21 draws of as many payments.

So the typical payment takes 1.9 times its floor, the slowest 1% takes 2.2 times, and **the slowest 4.6 times**.

## Phases

Each row is ranked by itself, so the columns don't add up. The fluff is timed from the first launch.

| seconds | typical | slowest 1% | slowest |
| --- | --- | --- | --- |
| first try to acknowledgement | 0.002 | 0.003 | 0.004 |
| stem, without its timers | 0.092 | 0.279 | 0.364 |
| waits for black holes | 0.000 | 0.609 | 3.517 |
| fluff to 50% of the nodes | 0.194 | 0.290 | 0.327 |
| fluff to 90% of the nodes | 0.279 | 0.374 | 0.415 |
| fluff to 99% of the nodes | 0.354 | 0.452 | 0.500 |
| fluff to 100% of the nodes | 0.460 | 0.707 | 0.929 |
| first try to 50% of the nodes | 0.301 | 0.949 | 3.740 |
| first try to 90% of the nodes | 0.385 | 1.033 | 3.825 |
| first try to 99% of the nodes | 0.461 | 1.103 | 3.904 |
| first try to 100% of the nodes | 0.568 | 1.214 | 4.034 |
| the long tail, from 90% to the last node | 0.178 | 0.432 | 0.610 |

## Computing, sending, disk and waiting

Each node got each payment by one path. Every frame on it carried what it had taken, and the rest of a link's time is what its sender held the payment for.

| mean ms | to the first 90% of nodes | to the last 1% | the slowest 1% of payments, to 90% |
| --- | --- | --- | --- |
| computing | 0.4 (0.1%) | 0.4 (0.1%) | 0.3 (0.0%) |
| sending: on lines and in their queues | 2.3 (0.7%) | 2.7 (0.5%) | 2.5 (0.2%) |
| disk: the sender's save, with its check | 2.0 (0.6%) | 2.0 (0.4%) | 2.0 (0.1%) |
| waiting for latency, in the stem | 104.3 (31.4%) | 104.3 (19.8%) | 77.4 (5.3%) |
| waiting for latency, in the fluff | 147.9 (44.6%) | 318.4 (60.4%) | 168.3 (11.6%) |
| waiting for a batch | 36.4 (11.0%) | 58.0 (11.0%) | 37.6 (2.6%) |
| waiting for an offer and its request | 2.6 (0.8%) | 5.8 (1.1%) | 3.1 (0.2%) |
| waiting for a black hole's timer | 35.9 (10.8%) | 35.9 (6.8%) | 1155.5 (79.9%) |
| waiting for a refusal to end | 0.0 (0.0%) | 0.0 (0.0%) | 0.0 (0.0%) |
| in all | 332.0 | 527.6 | 1446.7 |
| links crossed in the fluff | 5.7 | 6.9 | 6.0 |

**Machines wait for 98.6% of the time**, and for latency above all. Faster processors, lines and disks together could gain 5 ms.

## Why the last were last

| what happened | payments | among the slowest 1% | typical | slowest |
| --- | --- | --- | --- | --- |
| no timer was needed | 10781 | 0 | 0.454 | 0.800 |
| a relay's timer launched it | 529 | 0 | 0.511 | 0.933 |
| 1 of its first hops swallowed it | 563 | 93 | 0.935 | 1.381 |
| 2 first hops swallowed it, and its sender launched it | 27 | 27 | 3.117 | 3.904 |

- **The last payments met a fault, and then waited for others.** All of the slowest 1% had a black hole as their first hop, and spent 80% of their time on timers.
  The slowest 27 met two. Their senders then waited for half of their peers' tallies, and launched after 2.4 to 3.5 s.
- **The last nodes are the same few home nodes.** 140 nodes, which is 1%, were last for 87% of the payments. None has a slower machine or more work.
  The last 1% take 196 ms longer than the first 90%, of which 170 ms is latency and 22 ms batching. Half of the last nodes are in Europe, as are half of all nodes.
  So they probably drew only distant peers. That was not checked.

## Real nodes

Ten public and twenty home nodes had no link delay and 400 payments a second, for 15 s. They shared three cores with the lab and with other work, so the lab warned of overload.
Commit `54cb9760`, which is not on main, logs each message of a real relay, and its `bench/relay_trace.py` joins the logs.

```sh
RELAY_TRACE=logs build/larkspur-lab testnet scenarios/small.toml --seed 70201 --set network.home=20 --set network.latency=0 --set load.seconds=15 --set drain=3
```

| seconds from the first try | typical | p90 | slowest 1% | slowest |
| --- | --- | --- | --- | --- |
| to 50% of the nodes | 0.038 | 0.078 | 0.320 | 0.609 |
| to 90% | 0.069 | 0.108 | 0.366 | 0.647 |
| to the last | 0.076 | 0.118 | 0.384 | 0.658 |
| to the last, without the first 2 s of the run | 0.075 | 0.109 | 0.185 | 0.276 |
| the simulator, to the last, on seed 1 | 0.066 | | 0.080 | 0.178 |

| mean ms | to the first 90% of nodes | the slowest 1% of payments, to the last node | the same, without the first 2 s |
| --- | --- | --- | --- |
| computing, in the relay | 0.2 | 0.5 | 0.2 |
| sending: sockets, the cipher, the lab's proxy, and waiting for a core | 17.2 | 104.1 | 27.2 |
| disk: the sender's save | 3.0 | 3.3 | 4.7 |
| waiting for a batch | 18.0 | 51.5 | 54.0 |
| waiting before a stem is sent | 4.3 | **274.3** | 1.7 |
| waiting for a relay's timer | 3.5 | 8.1 | **116.3** |

In an untraced run of 18 s, a home node computed for 0.5 s and waited 2.9 s for a core. A public node computed for 2.0 s and waited 6.0 s. So most of *sending* is probably this busy machine.

**The tail with no fault has two causes.** Both come of the network's size: the lab gives nodes quiet links only among 16 public nodes or more.

1. **A node's first 1.5 s.** With no quiet links and no first hop that it remembers, a node holds its payments until it has had peers for `kWaitForFirstHop`. The testnet begins to pay about a second after they connect.
   The 25 slowest payments were all made in the run's first quarter of a second, and waited 0.25 or 0.5 s at their senders. The simulator settles for 6 s first, and never shows this.
2. **Stems that loop.** Without quiet links, a public sender's stem has four hops. Among ten nodes, half of those met a node twice. A relay passes on only one copy, so 160 of 1,073 were launched by a timer, 0.1 s late.
   No other payment needed a timer. Home senders' slowest 1% took 0.136 s.

With 16 public and 14 home nodes, which have quiet links, no stem looped and none was held at the start. But that run waited twice as long for its cores, and its slowest 1% took 0.41 s, 69% of it in sending. It needs an idle machine.

## What follows

The machines mostly wait, so only their coordination is worth changing.

| what | it costs | it could gain |
| --- | --- | --- |
| The wait for tallies after two black holes | 27 payments, 2 s each | The slowest would fall from 3.9 s to the 1.4 s of one black hole. |
| The wait for one black hole | 0.5 s, for 5% of the payments | It sets the slowest 1%. A shorter one shows more payments to a second hop. |
| The fluff's 5.7 links, where the floor has one | 0.35 s to 99%, against 0.15 | More links, or nearer ones. Both cost bytes or privacy. |
| Batches | 36 ms | Little, and each message has 85 bytes of headers. |

# Refusing wallets by measured lag

[A congestion window](admission-window.md) has since replaced the cap that this page describes. The measure of lag stands.

## The problem

[A constant](overload.md) held every network to 3,600 payments a second. With it raised, a network that was short of cores acknowledged payments and delivered them late.
No constant can be right, since what a network carries depends on its machines and lines.

## The design

[lag.hpp](../src/relay/lag.hpp) measures, and [overload.hpp](../src/relay/overload.hpp) acts. The constant remains as a floor, so liars gain no more than the old cap.

| a measure of lag | why, or why not |
| --- | --- |
| Tallies | They already show how far behind a node is, but only every 2 s. Not built. |
| The age of own payments | One slow first hop would get a wallet refused, and it could never be told to peers. Not built. |
| Round trips | They include the node's own upload, and so its own payments. Not built. |
| How long the loop has had no rest | A large block, or a worker that always has a job, would look like an overload. Not built. |
| **Dated pulses with four samples** | They count every queue from one pool to the next, whatever its cause. They are 0.2% of a home node's bytes at 10,000 a second, and none are sent at 3,000. |
| **Waiting input, over the rate at which it is taken** | Needed as well: see the second row below. |

## What was tried

The simulator, with 10 public and 14 home nodes in the world's regions, and a step to 13,000 a second for 25 s. One run each, and the rules were tuned on these.
Each cell has the seconds until half of the nodes had a cap, and the slowest payment's seconds. All three networks carry about half of that load, or less.

| each change adds to the last | short cores | short home downloads | short public uploads |
| --- | --- | --- | --- |
| pulses alone, and a cut at 300 ms | 1.8, 11.1 | 1.9, 4.6 | 2.0, 11.5 |
| waiting input; a cut at 240 ms; home nodes vote by themselves; a report that queued counts for more | 1.1, 8.7 | 1.5, 2.1 | 1.6, 6.9 |
| a cut at 200 ms; stragglers don't count | 1.1, 8.1 | 1.4, 1.8 | 1.5, 6.8 |

The changes of one row were not measured apart. Under TCP, a step to 30,000 a second that the network could carry showed a lag of 107 ms. So the cut can't come much sooner.

On a fresh seed, at 20,000 a second, short uploads made five payments late. With a cap that halves every 1.5 s while the lag lasts, and not every 4 s,
the slowest took 7.8 s in place of 10.6, and with short cores 6.0 in place of 7.4. That was not kept, since it cost 19 to 28% of what is taken in the first 20 s.

Wrong guesses:

- *Pulses see every queue.* When cores are short the backlog is in the stems, which are in no pool. Nodes measured under 2 s while payments took 22.
- *The old count of the network's rate will do.* It left out whatever might be a replay. With a chain, one real node of five counted nearly nothing, and never refused.
  Now peers report their rates, and a node takes the lesser of their median and its own pool's. That replaced three rules against replays.
- *After a cut the cap can simply rise again.* It took 13 s to get back to what the network carried. But a network that has lagged and caught up has carried just what was let in meanwhile, so the cap now jumps to that rate.
- *A sample that later ones have overtaken can be left out.* Those kept the cut on for seconds after the queues were gone, which looked like waste. [It was not](#samples-weigh-by-their-age).
- *A token bucket in time will do.* Debt from a rate of 20 a second blocked wallets for 3 s after the cap had risen.
- *The 10,000 refusals of `national.toml` are the network's.* The lab gave each node one key for fresh funds, which passed the payer's cap.

## Samples weigh by their age

At twice what the public uploads carry, payments were still late in many runs. A trace of every node's figures showed why. The network was 1.7 s of traffic behind, and measured 0.4 s, since a node's sources lack much of what it lacks.
As soon as fresh payments flowed, the cap rose to fill the lines again. What had fallen behind then waited in the backlog's lane, and counted for nothing.

`overload-of-public-uploads`, seeds 44 and 47. Each cell has the slowest payment's seconds, and how many were late.

| which missing samples count | 44 | 47 | acknowledged, thousands |
| --- | --- | --- | --- |
| those of the last 2 s, unless eight later ones have come | 15.5, 351 | 11.8, 21 | 200, 191 |
| that, or half of the oldest one's age beyond 2 s | 10.6, 3 | 11.8, 8 | 199, 185 |
| all | 10.0, 0 | 10.2, 1 | 188, 191 |
| all, times their age in units of 1 s | 9.9, 0 | 10.3, 7 | 188, 191 |
| of 0.5 s | 8.4, 0 | 9.3, 0 | 195, 192 |
| of 0.3 s | 7.7, 0 | 8.5, 0 | 185, 186 |

We took 0.4 s. On the fresh seeds 61 to 67 nothing was late, the slowest took 6.8 to 9.0 s, and 173,000 to 194,000 were acknowledged. The first refusals still come after 1.5 s.
It raises no false alarm in `national.toml`: with 0.3 s, no node heard of any lag on the one seed that we traced, and only those that returned measured over 0.1 s.

## Quiet wallets

To a node with a few payments a second, an overload by thousands like it looks like the rush after a fault, in which it must not refuse. So it was always spared, and such an overload grew without end.
Now nobody is spared once the node and most of its peers are 4 s behind. That bounds the lag, but comes too late for the promise.
In one run of 500 nodes that offered 7,500 a second, where the network carried about 3,000, two fifths were refused. Of the rest, 59% were late, and the slowest took 29 s.
A lower threshold was not tried, since it would risk refusals at the peak.

## What it does

| case | result |
| --- | --- |
| `national.toml` in the simulator: seeds 601 to 610, each also with a tenth feigning lag | Nothing was refused, and nothing was late in 19 of the 20 runs. In the other, one payment that was made 16 ms before its node lost power came 0.35 s late. It was [the oldest in a backlog](bugs/due-payment-in-a-backlog.md) that took a returning node 10.4 s. That seed now passes, with only 0.2 s to spare. Between nodes that stayed up, the slowest took 4.4 to 6.7 s. |
| Nine simulated nodes, 10 ms apart, at twice what their lines or cores carry | Refusals within a second, and nothing late: [overload_test.cpp](../tests/sim/overload_test.cpp). Across the world it takes 1.1 to 1.5 s, as above. |
| `capacity network --rate 7000`: five real nodes and the lab on three cores, for 20 s | Nothing refused, and the slowest took 0.3 s. |
| The same at 24,000, in three runs | 12,722 to 13,766 a second were taken. Every wallet was answered within 0.7 s, and the slowest payment took 2.8 s. |
| The same at 20,000, on four quiet cores without AVX-512 | 5,726 a second were taken, and the slowest took 8.4 s. |
| `national.toml` on the testnet, seed 301, without AVX-512 | The machine was overloaded: 118,292 were refused, 253 late, and 2,395 answered slowly. [With it](capacity-benchmark.md#a-national-load-on-the-testnet), and a quicker lab, two runs kept every promise. |

Each is one run, unless it says so. Other work was using the machine, unless the row says quiet or names the testnet.

## The simulator's cost

`national.toml` took 222 CPU seconds, and over half of that went to its ten simulated shops, which ask about each of 390,000 payments several times.
Asking about the waiting ones only once in a tally period saved 15% (257 to 219 s, one run each on a busy machine). The rest is mostly cache misses, spread over many functions.

A simulated processor now takes 15 µs a payment, as the deciding thread does with eight peers. That showed a fault of the model: a busy node sent a frame for each one that it read, where a real one reads for a whole turn first.

## What remains

- **Quiet wallets are refused late**, as [above](#quiet-wallets).
- **A busy wallet that begins just before a rush is refused.** Its node sees its wallets speed up, then the network, and then lag. That is just what it sees of a real overload, which it must answer within a second.
- **The first cut is too deep.** It must drain what came before it, and near the floor that takes up to 8 s.
- **The network runs near what its median node carries.** A node that is much slower falls behind, and one that returns has little room to catch up.
  The old cap kept that room. At 9,000 a second on home lines of 25 Mbit/s, the faults of `scripts/fault-runs` now make 74 payments late (`faults-on-nearly-full-lines`), against none before, when over half were refused.
  Only a minority lags there, so weighing samples changed nothing. Keeping room for it would let a few liars slow the network.
- A network that can't carry the floor is late, and refuses nothing below it.

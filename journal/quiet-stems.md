# Own payments leave by quiet links

At `185ce3b3` a sender's first hop was one of its known peers. [The slowest payment took 5 s](study-slowest-payment.md), and [restarts named up to 42% of the senders](study-first-hops.md).
The relay now sends by two links that spies don't know. [Its rules](../docs/behaviour.md#the-stem) follow that study's prototype.

Each figure is one simulated run. Times are seconds to 99% of the nodes, as p50 / p99 / slowest. Spies keep eight peers, where honest nodes have six.

## What each part gains

These are on seed 21, which we worked with. The first two scenarios have 4,200 nodes, and the third has 16 s of load.

| scenario | quiet links, their timers and near next hops | with the quicker fluff too |
| --- | --- | --- |
| black-holes | 0.55 / 1.13 / 1.61, and 12.2% named | 0.43 / 1.00 / 1.47, and 11.2% |
| dropping-spies | 0.57 / 1.80 / 3.96, and 14.2% | 0.46 / 1.69 / 3.90, and 13.0% |
| combined-spies | 0.92 / 1.59 / 3.31, and 19.1% | 0.80 / 1.46 / 3.06, and 17.5% |

So short timers need a quick fluff, or they fire needlessly. We did not measure the first column's three changes apart, but [the study](study-slowest-payment.md#one-change-at-a-time) did.
Afterwards a patient sender's wait grew by 0.24 s, since it no longer outlasted the tallies. Full-size black-holes then took 0.45 / 1.05 / 1.84 s on the fresh seed 48201, with 11.3% named.

Six peers cost little against other attackers. These have 1,400 nodes, on the fresh seed 101. Both columns' differences include the quicker fluff.

| scenario | `916b2b2d` | `5d3ff04f` |
| --- | --- | --- |
| hostile | 0.50 / 1.95 / 6.54 | 0.42 / 1.34 / 5.76 |
| traitors | 0.59 / 1.99 / 5.59 | 0.54 / 0.98 / 5.97 |

Before the quicker fluff, both failed one of 400 fresh swarm seeds. Shops saw 4,529 gaps against 4,500, and watched for 95.6% of the time in both.
But 9,405 counts reached 10 s with a rival signed, against 5,391. None broke a promise, and the rise was not traced.

## When both hops are away

This is rolling-restarts.toml on seed 101, at `5d3ff04f`. No payment was late.

| the node | named | refused at first | from the acknowledgement | p99 from the first try |
| --- | --- | --- | --- | --- |
| holds a payment for 4 s, and then sends it by a peer | 20.2% | none | 0.48 / 4.76 / 5.85 | 4.8 |
| **refuses wallets for up to 17 s** | 18.0% | 7.7% | 0.47 / 1.23 / 5.32 | 8.8 |
| the same, with 700 public and 1,400 home nodes | 14.9% | 7.1% | 0.49 / 1.25 / 5.18 | 8.5 |
| also refuses until the usual hop has been away for 15 s | 12.9% | 23.4% | 0.47 / 1.16 / 5.01 | 14.4 |

Two hops alone hand up to 19% of the keys to a spy, which leaves no room for a third. So refusing is the default, and the others are settings. Even the default will pass 20% on some seeds.

## What failed

- **Receipts.** A hop first answered each stem, and one that had not answered did not count as an attempt. A bug in the simulator kept all receipts away, which any black hole can do too. The slowest payment then took 3.1 s. Now a hop counts unless it is closed or silent.
- **Looking at every payment four times a second.** With 35,000 overdue payments, a real sender spent 150 µs on each new one. Older ones are now looked at less often. That run was not repeated.

## What went

A stand-in's longer stem, the ten minutes for which it was kept, and the hour after which it became the usual hop. A relay's extra wait for a far launch.
A public sender's longer stem and patience stay only where it has no quiet links.

[The third witness](stem-timers.md) after an early second attempt went too. It applied only with eight peers, and a node now has six. Two accomplices can end the relaying, but the payment is then in the pool, and tallies spread it.
On a thin line that took 6 s in one swarm seed. So a payment now needs most peers' word in the last 3.5 s before its deadline, where it was 3.
With that, dropping-spies on 4,200 nodes took 0.45 / 1.59 / 3.50 and 0.45 / 1.60 / 4.08 s on the fresh seeds 102 and 103. Spies named 12.5 and 12.4%, and 16.3 and 13.5% of the 510 public senders.

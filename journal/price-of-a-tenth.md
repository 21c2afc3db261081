# What a quicker fluff would cost

## The problem

The fluff takes 0.35 s to reach 99% of the nodes, where a direct link to each would take 0.15. [The way to the last 1%](where-the-time-goes.md#computing-sending-disk-and-waiting) crosses 6.9 links.
It spends 318 ms on their latency, 58 ms waiting for batches and 6 ms for requests. So most of the excess is detours, which only more links or nearer ones can shorten.

## What each setting gains by itself

`normal.toml` with 1,000 public and 3,000 home nodes, no skew and 3 s of load, on seed 21 alone. Times include the stem.

| | p50, s | p99, s | home overhead on the wire | the network's | a public node's messages for a payment |
| --- | --- | --- | --- | --- | --- |
| as it is | 0.427 | 0.633 | 7.4% | 32.1% | 5.2 |
| public batches of 2 ms, and not 10 | 0.415 | 0.622 | 7.2% | 35.3% | 9.0 |
| home batches of 25 ms, and not 60 | 0.403 | 0.611 | 17.3% | 33.5% | 5.9 |
| a home node requests after 50 ms, and not 220 | 0.425 | 0.634 | 10.9% | 34.1% | 5.2 |
| three pushers at home, and not four | 0.412 | 0.623 | 6.0% | 31.8% | 5.1 |
| two | 0.407 | 0.621 | 4.3% | 31.4% | 4.9 |
| two pushers at a public node, and not three | 0.415 | 0.615 | 7.3% | 28.8% | 3.5 |
| four | 0.441 | 0.654 | 7.4% | 35.3% | 6.4 |
| 12 outbound links, and not 8 | 0.364 | 0.573 | 8.1% | 42.9% | 6.0 |
| 16 | 0.347 | 0.566 | 9.1% | 53.2% | 6.9 |

## The price of a tenth

- **The first tenth** takes about 16 links and shorter home batches, if their gains add up. A home node's overhead on the wire would more than double, and the network's would rise by 20 points.
  Each public node would need twice the inbound slots. Each sender would have twice the spies among its sources. We did not measure what they would make of that.
- **A second tenth** would reach the floor, and no setting comes near it. Peers would have to be chosen for being near, which shows a node's region and lets spies crowd a small one.

## What we took

Nothing. Fewer pushers looked free: they are quicker, and cost fewer bytes. But a peer need only claim to be near to win a seat, and each seat is then worth more.
Among 20% withholders, two public pushers took the median from 0.95 to 1.00 s (1,500 nodes, seed 31), which is four times what they gain on a good day. Among delaying spies they made no difference.
Two pushers at home [made six times as many payments slow](study-slowest-payment.md) when spies delayed them.

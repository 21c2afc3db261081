# One fluff, which no single peer can hold up

Times are seconds until 99% of nodes have a payment. [results.md](results.md) has the final figures, and [protocol.md](../docs/protocol.md#the-fluff) the rules.

## The problem

At `75cfe4c` a transaction could reach a node in five ways: offers, pushed slices, tallies, catch-up, and a fetch of missed payments. Each had its own messages
and its own state. One hostile outbound peer of eight could use one way to switch off another. It hid a double spend for 11.7 s, kept a node's own payment in for 14 s,
and kept a node from ever being ready.

Nearly all of those attacks had one shape: **one peer's word set a state of the whole node.** One peer's catch-up made the node "behind". One peer's open request held back
all other announcers. So we did not patch them.

The fluff was also slow: 0.71 / 0.86 s (p50 / p99). Between public nodes, each hop took three crossings: offer, request, body.

## The rule

All state is kept for each peer. Whatever concerns the whole node, such as being ready, follows from half of the outbound peers. There is one exception, because two
requests for one id waste a body: a request keeps other peers waiting. That wait is bounded by one timeout for each id, however many requests are made.

| what went | what does its job |
| --- | --- |
| A node-wide "behind" state, and catch-up with its own summaries and digests | Catch-up is a tally that covers the whole pool. It is the same code, and runs beside every other peer's tallies. |
| Tallies that a peer sends when it likes | The reader asks. So it knows how old the answer is, and that age is what "ready" and "watching" mean. |
| Checksums, decoys and `GetFullIds`, against short ids that collide | A request is answered with every entry that has the short id. Tallies use longer, salted ids, and find what a collision hid. |
| Three messages for missed payments | An ordinary request. |
| A different fluff for public and for home nodes | Both subscribe to slices. They differ only in numbers. |
| The quarantine, which cost every payment 0.1 s | A sender believes two witnesses, and never one: [stem-timers.md](stem-timers.md). |
| Separate meters, and `ScanBudget` | [One budget](one-budget.md). |

The wire went from 22 messages to 15, and src/relay from 5,803 lines to about 5,000.

## Two designs between public nodes

**Slices.** The ids are cut into 60 slices. A node asks its nearest outbound peers to push some slices each, and other peers to offer them. The receiver decides who sends it what.

**Young pushes.** A launch carries a hop count. For its first hops a body goes to all public peers at once, and then offers take over. The sender decides.

Both are in `281bd41`; `cf69e4e` removes the loser. All rows are seed 11 with `protocol.design=no-stem`, and percentages are the whole network's overhead.

| | normal.toml, 14,000 nodes: p50 / p99 | overhead (limit 30%) | small.toml (limit 60%) | spies fill the slots, 3,500 nodes (limit 45%) |
| --- | --- | --- | --- | --- |
| offers only | 0.56 / 0.66 | 15.1% | 13.5% | 31.7% |
| **slices, two copies** | 0.50 / 0.60 | 27.1% | 35.2% | 51.9% |
| slices, three copies | 0.43 / 0.54 | 37.6% | 48.7% | 63.3% |
| young pushes | 0.50 / 0.60 | 14.9% | **202%** | 51.4% |
| young pushes, and one copy of each slice | 0.50 / 0.60 | 17.8% | **204%** | 59.1% |

On hostile.toml they tie: p99 is 1.56 s with slices, and 1.52 s with young pushes.

Young pushes are cheaper on the full network, and just as fast. We chose slices anyway. Every new chain starts small, and there young pushes are a flood.
A hop count is also one more thing that a peer can lie about, and it would have been a second mechanism beside the slices that home nodes need in any case.

No row met all three limits. The last 8 points came from offering less. Only five of a public node's eight peers now tell it anything unasked, since the other three were nearly always
too late to matter. That and longer batches cost about 0.04 s at p99, and left almost no room under any limit.

## A second source

A home node has four pushers, and a fifth peer that offers everything. What is offered and still missing after 250 ms is requested. So a pusher that withholds costs a quarter of a second
and a round trip, where a tally took two to four seconds. This takes home overhead from 2.1% to 3.9%. The stem's short timers depend on it.
The wait [later became 220 ms](compact-encoding.md#fewer-packets).

A pusher that delivers under half of what the median one does loses its slices. The comparison is of what peers delivered, and never of what one says about another. So nobody can get an honest pusher demoted.

## Wrong guesses

- We thought that the second copies at home came from the offer wait. A good part came from slices moving between two peers of nearly equal distance, on jitter. A peer must now be 10 ms
  nearer to take a place. That took home overhead from 4.0% to 3.7%.
- Runs seemed to slow down after four seconds, and we suspected the tallies. It was one busy sender whose launcher had used up its allowance of copies, and then sent only one.
- We expected fewer pushers to fail in the spike, as the prototype's had. Four and five give the same p99 on 3,500 nodes: 1.03 and 1.02 s.
- A catch-up that asks every peer for everything is simple, and fetches each list eight times. Each peer now lists a different eighth first.

## What is left

- A flooder among the outbound peers of a home node on 1 Mbit/s can fill that line for several seconds before its budget drops it. [results.md](results.md) has the seeds.
- A peer that withholds still costs its slices about a second until it is demoted: [traitors.md](traitors.md).
- [attack-outbound.md](attack-outbound.md) and [attack-inbound.md](attack-inbound.md) have the two independent attacks.

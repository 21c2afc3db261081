# The fluff

*This is the first design. [one-fluff.md](one-fluff.md) replaced it, and kept its slices.*

## The problem

The baseline offers 32-byte ids on every link, and a home node moves 2.1 times the payload. The targets are 5% and a p99 of 2.5 s.

## The three designs

normal.toml, 14,000 nodes, 10 s of load, at `4e2eb75`. [reconciliation.md](reconciliation.md) has the commands, the whole sweep, and hostile.toml.

| | to 99%: p50 / p99 | home overhead | network overhead | where |
| --- | --- | --- | --- | --- |
| 4-byte offers on every link | 0.99 / 1.51 | 33.2% | 29.1% | `fluff=offers` |
| set reconciliation, every 0.2 s | 1.52 / 2.13 | 6.0% | 7.4% | added in `4e2eb75`, removed in `699ed41` |
| slices with 2 witnesses | 1.13 / 1.64 | 4.6% | 8.3% | `tallies=false witnesses=2`; removed in `b51f5ad` |
| **slices with [tallies](tallies.md)** | 1.14 / 1.65 | **2.6%** | 6.6% | |

Short ids are 4 bytes, where the starting design had 5. The sender knows when one of its own short ids is ambiguous and sends that id in full,
which takes care of nearly every chance collision, and a keyed checksum on each offer catches the rest.

## Where the time went

The guess was the timers. It was the geography. With no stem (`routes=none`, 7,000 nodes, 4 s of load, just before `4f5d515`):

| | to 99%: p50 / p99 | home | network |
| --- | --- | --- | --- |
| every outbound peer pushes; a fluff starts with 3 bodies | 0.72 / 0.95 | 2.9% | 6.8% |
| remote peers don't push (`remote_margin=0.1`) | 0.62 / 0.77 | 2.7% | 6.5% |
| `remote_margin=0.05` | 0.60 / 0.74 | 2.6% | 6.5% |
| **and a fluff starts with 8 bodies** | **0.57 / 0.69** | 2.6% | 6.5% |
| and pushes every 50 ms, not 100 | 0.55 / 0.67 | 3.5% | 7.2% |
| or offers every 20 ms, not 40 | 0.55 / 0.66 | 2.6% | 8.0% |
| no timers at all | 0.50 / 0.60 | 8.0% | 22.1% |

A public node in Oceania needs three crossings of an ocean to fetch a payment, and a fourth to push it to a home node in Europe. About 5% of
pushers are like that, and the figure is a 99th percentile. Leaving them out won more than removing every timer would, and costs nothing. The round
trip alone is not enough to choose by, since a remote home node's nearest peers are the late ones; so each public node states how late it
expects to be. Tallies would measure that without trust, but only once there is traffic. At least five peers push, which a public node
with 120 peers can carry through a spike: spike.toml's p99 is 1.9 s.

## What a delay buys against the supernode

Nothing that we could measure. spies.toml, 14,000 nodes, at `62eff30`:

| offers wait | to 99%: p99 | hit rate | surest 5% |
| --- | --- | --- | --- |
| **40 ms** | 1.86 | 10.2% | 69.5% |
| 140 ms | 1.98 | 10.3% | 69.2% |
| 240 ms | 2.07 | 10.2% | 71.1% |

With no stem, and exponential delays to inbound peers of 40, 140 and 240 ms, the hit rate was 99.9%, 99.5% and 99.2%. The textbook's 5 s
gets it to 63%. So the stem does all the hiding, and timers are set by bytes alone.

## Catch-up

Cursors can't work with a peer never seen before, and home nodes have no lasting identity to keep one under. A rateless IBLT would need a pass
over the pool for each doubling. So pools are compared by expiry minute, which every node reads alike, and then by buckets of 16 within the minutes that
differ. Only this one was built. After partition.toml's 40 s cut the last node is level in 5.3 s, redialling included.

The trap was feeding a backlog on: a wiped public node would push its whole pool to home nodes that have it. Leaving *all* caught-up entries out and
nudging peers would, on paper, feed on itself, since each catch-up also takes a few payments that were merely in flight. Hence the wait of one grace
period, and the threshold of 256.

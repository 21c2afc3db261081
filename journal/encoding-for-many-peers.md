# Each link still encodes for itself

## The problem

With 120 peers, [the compact encoding](compact-encoding.md) took 15 µs of the deciding thread for each payment. Each link has its own tables of keys, so each encodes every body again.
The plan was to encode once, and to copy those bytes to all peers. Then no link could refer to the keys that it has carried.

## The options

`build/bench/wire_bench`, for each body, in turn on 120 links, on a busy machine. Repeated keys are 14,000, the nth in proportion to 1/n.

| option | bytes: fresh keys / repeated | ns | µs for a payment that is sent 30 times |
| --- | --- | --- | --- |
| Tables, as they were | 275 / 236 | 330 to 370, and 500 in a node | 10 to 15 |
| Encode once, with no tables. Not built: this is the time of a plain copy | 275 / 274 | 8 | 0.3 |
| No tables, but encode for each link | 275 / 274 | 73 | 2.2 |
| **Tables, with their cache misses overlapped** | 275 / 236 | 118 to 136 | 3.6 to 4.1 |

Without tables a home node would download 16% more when keys repeat. With a million accounts under Zipf 0.8 it would be 1%.
Encoding is now [on the workers](worker-pool.md), where sealing and sending take 15 µs. Encoding once would save a sixth of a core at 50,000 a second, and nothing on the deciding thread.
When keys repeat, that sixth of a core saves 450 Mbit/s. So the tables stay, and the wire is as it was.

A link could also rest its tables while they save little. That needs a second message type and a rule, for 1.5 µs. It was [built later](batches.md#the-options).

## Wrong guesses

- An earlier try found that prefetching gained nothing, and so did our first, at 410 to 560 ns. The compiler had removed the calls, since a function of nothing but prefetches has no effect. With them kept it took 280.
- We took `std::ranges::copy` for a `memmove`. From a span of constant bytes, g++ 12 made it a loop over single bytes. Replacing it gave the last row.

# Fewer bytes on a real wire

[protocol.md](../docs/protocol.md#the-compact-encoding) has the format. Percentages are a home node's traffic over the payments' own bytes, at 400 payments a second.

## The problem

We advertised an overhead of 2 to 4%, counted at the socket. A home user's cap counts every packet. A capture at an MTU of 1,500 showed about four times as much.
Each packet has 66 bytes of headers, and most draw an acknowledgement that has 66 more.

First the payments had to look real. The benchmarks' memos were zeros and their amounts constant, which would flatter any encoding.

## Where it stands

`unshare -rn /usr/bin/python3 bench/node_traffic.py build/larkspur` captures every frame of one home node behind a veth, with offloads off. Runs took 20 to 30 s.

| | data packets / bare acknowledgements a second | at the socket | on the wire |
| --- | --- | --- | --- |
| `75cfe4c`, relaying no stems | 132 / 90 | 2.3% | 14.5% |
| `a1d45d3`, before this work | 251 / 140 | 10.3% | 32.0% |
| **Now, with a fresh payer and payee each time** | 125 / 81 | −5.0% | **6.4 to 6.6%** |
| Now, with 14,000 payers and payees, the nth in proportion to 1/n | 118 / 81 | −15.1 to −15.7% | **−4.0 to −4.7%** |

The first row is `larkspur-baseline` with `--set ends=diffusers --set fluff_chance=1`. The target was 7.5%. A wallet that draws its nonces from all 64 bits would add about 2.3 points, and miss it.

## What a chain supplies

We first meant to give `Chain` two methods, to pack and to unpack. Then each chain would write a parser of strangers' bytes, and one slip would change a transaction and get an honest peer banned.
So a chain only *describes* its first bytes, as fields of four kinds. The library has the one decoder. A field that does not fit its description is sent in full, so no layout can lose anything.

A general compressor would find little here. Nine tenths of a payment are keys, a signature and a memo, all random. We did not try one.

## Which keys a link may refer to

A payment's first 99 bytes are two keys and 35 other bytes. The encoding saves 25 of those 35. That just meets the target, and can never get below zero. We weighed two ways to save the keys too.

**A table for each link.** Both ends keep the keys that the link has carried, in 2,048 slots for payers and as many for payees. A known key takes 2 bytes.

**The receiver's pool.** A key is named as "the payer of this entry of your pool". That takes 8 bytes, since anybody can make shorter ids collide.

We built the first, and only calculated the second. These are the bytes saved for each key, on a link that carries a quarter of the payments, after ten minutes:

| keys | table of 512 | **of 2,048** | of 8,192 | pool |
| --- | --- | --- | --- | --- |
| 1,000, all as busy | 13 | 24 | 28 | 24 |
| 14,000, the nth in proportion to 1/n | 15 | 20 | 25 | 24 |
| a million, likewise | 10 | 13 | 16 | 19 |
| 14,000, all as busy | 1 | 4 | 14 | 24 |

The pool remembers far more. We chose the table for these reasons:

- **No reference can be lost.** TCP keeps both tables the same. A pool may lack the entry, because it is catching up or declined it. The receiver then can't even work out the id of what it has missed.
- **A hostile peer gains little.** It can fill its own link's tables, which hold 136 KiB. References to the pool would let 8 bytes cause a read from disk.
- **It shows nothing.** A size depends only on what that link has carried in the fluff. How a node takes a reference to its pool would show what it holds.
- **The relay does not know of it.** Decoding needs no pool, so it can run ahead of the relay. Budgets count a transaction's full size, so shrinking it buys a peer nothing.

Stems are sent in full, and never enter a table. Otherwise somebody who watches a link could send a payment to a guessed key, and see whether it shrinks. Stems are too few for their bytes to matter.

## What it costs

`build/bench/wire_bench`, on a busy machine, for each transaction:

| encoding | bytes: fresh keys / repeated | sending, in turn on 120 links | receiving, with the id's hash |
| --- | --- | --- | --- |
| plain | 300 / 300 | 0.01 µs | 0.8 µs |
| without keys | 275 / 274 | 0.11 µs | 1.0 µs |
| **with keys** | 275 / 236 | 0.3 to 0.9 µs, mostly 0.5 | 1.1 µs |

In a spike, 120 links that each take a quarter of the payments cost about 5% of a core. The tables take 16 MiB there, and about 0.6 MiB at home.
The time goes on cache misses. [They are now overlapped](encoding-for-many-peers.md).

The simulator can't hold such tables for 14,000 nodes. It knows all keys beforehand, so [it remembers a byte for each slot](../lab/sim/stage/compact_sizes.hpp). A test holds its sizes to the real codec's.
On 2,100 nodes a run took the same time, and up to 8% more memory.

## Fewer packets

- **The capture's surprise.** We expected 17% and found 32%. The home node was sending 115 packets of offers a second. A public node with under four outbound peers took offers from all its inbound peers,
  and in a network of eight that is half of them. It now asks home nodes only if it has under four public peers in all.
- **Offers to home nodes go half as often.** They were 17 packets a second of 120 bytes, each with its acknowledgement. This saves a point. They come 30 ms later on average, so the node waits 30 ms less for its pusher.

Neither costs time. On 2,100 nodes, seed 21, seconds to 99% of nodes (p50 / p99 / max):

| | before | after |
| --- | --- | --- |
| normal, no stem | 0.430 / 0.545 / 0.63 | 0.431 / 0.546 / 0.64 |
| black-holes | 0.52 / 1.38 / 2.29 | 0.52 / 1.38 / 2.28 |
| hostile | 0.56 / 1.93 / 4.35 | 0.56 / 1.92 / 4.09 |

Two more ways were measured and left. Pushing every 80 ms, in place of 60, gives 4.7% on the wire, and delays every payment by 15 ms. Three pushers, in place of four, give 5.1% and are as fast on an ordinary day.
But they ask a third more of a popular public node's upload, and we did not try them in a spike.

## The lab's estimate

`overhead.home_wire` counts a packet for each 1,448 bytes of a write, and an acknowledgement for every two. All rows have fresh keys.

| payments a second | capture | simulator, 700 nodes | testnet, 26 nodes |
| --- | --- | --- | --- |
| 10 | 128% | 116% | |
| 100 | 29.3% | 29.3% | |
| 400 | 6.4% | 7.2% | 7.2% |
| 1,500 | 1.0% | 2.3% | |

From 100 a second up it is within 2 points. At 10 it is not. The benchmark's payments come evenly and the lab's at random, so there the two differ at the socket already, by 2.5 points.

## What is left

A quiet network is still costly, because each payment has a packet to itself and links must be kept alive. The estimate knows nothing of lost packets, or of IPv6's 20 more bytes in each.

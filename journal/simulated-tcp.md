# TCP in the simulator, packet by packet

## The problem

Most late payments are on thin, lossy or changing lines, and the simulator showed none of them. Its line lost nothing, had no modem queue, told a sender at once
that it was full, and could not change during a run. A public node with an upload of 0.7 Mbit/s made nobody late there, and made hundreds late on real TCP.
So each such case needed real processes, a minute or two of quiet cores, and gave another answer each time. [The study of thin lines](study-thin-lines.md) has more.

## The options

| option | why, or why not |
| --- | --- |
| Add a random delay for each lost packet to the ideal line | Not built. It has no queue and no window, and the study traced the late payments to those two. |
| A fluid model of each connection's rate | Not built. A relay writes many small messages, and Linux counts its windows in packets. Timeouts and probes, which make the tail, have no place in it. |
| A network simulator as a library, such as ns-3 | Not built. It has one event queue for the whole network, where ours runs machines in parallel, in windows of time. |
| **Our own TCP, packet by packet, behind the same modem as the real tests** | Chosen. It is about 900 lines in `lab/sim/tcp`. |

Packets carry only lengths. A message goes ahead of its last byte, outside the line, and is handed over when TCP has brought that many bytes.
So nothing is copied or encoded twice, and a dial, a frame and a close are all the same kind of thing.

The ideal line stays the default. On `small.toml` and on the swarm's first 150 seeds it gives the same results as before, to the last digit.
It costs no more either: ten seconds of `normal.toml` took 128 to 140 CPU-seconds before, and 130 to 132 after, in three alternate runs each.

## Against Linux: a stream with no relay

`bench/tcp_streams.py` ran each case on eight connections of Linux 7.3, and `LikeLinux` in `tests/sim/kernel_test.cpp` runs it on 15 seeds.
The figures are the delay of the slowest bytes, in seconds. The model's are the median seed's, with the range if seeds differ.

| case | BBR: Linux | BBR: model | CUBIC: Linux | CUBIC: model |
| --- | --- | --- | --- | --- |
| 120 kB/s; the round trip grows from 40 ms to 1.12 s | 6.6 to 18.9 | 6.7 (5.0 to 18.8) | 3.3 to 3.5 | **5.0** |
| 40 kB/s; after 12 s in which a fifth of the packets are lost each way | 0.1 to 3.5 | 0.1 (0.1 to 1.5) | 1.6 to 6.4 | 2.3 (1.8 to 3.2) |
| 225 kB/s; 120 ms, and 2% lost each way | 0.4 to 0.6 | 0.5 | 27 to 35 | 32 (28 to 34) |
| 120 kB/s; 0.7 Mbit/s for 12 s, with 1 s of queue | 3.7 to 3.8 | 3.8 | 3.9 to 4.3 | **5.3** |
| the same, with 0.02 s of queue | 3.7 to 3.8 | 3.8 | 3.7 to 3.8 | 3.7 |

No constant was fitted to these. But they are not fresh cases either, since two mechanisms were added after a first run had missed:

- **The receiver's own round trip.** At first the receive buffer grew by the round trip of the *sending* half, which an end that sends nothing never measures again.
  The longer route then took 24 s under both controls. Linux measures it from the echoes in incoming data, and so does the model now.
- **HyStart.** Without it CUBIC overran the deep queue, and took 8.0 s. With it that fell to 5.3 s, but the longer route rose from 3.0 to 5.0 s.

So CUBIC is a quarter to a half too slow where delay grows. That was not traced further, since nodes prefer BBR.

## Against Linux: whole networks

Both pairs ran the relay of `185ce3b3`. The real ones ran five times, on four cores of a machine that was otherwise busy. The simulated ones ran on eight seeds, and nothing was tuned on them.

| case | real TCP | simulated TCP | the ideal line |
| --- | --- | --- | --- |
| `thin-public-upload`: violations in each run | 0, 0, 0, 254, 536 | 0, 0, 26, 85, 97, 175, 185, 213 | 0 in all |
| its slowest payment | 7.8 s to over 10 s | 6.9 to 21.6 s | 3.7 to 5.5 s |
| `return-to-a-thin-line`: the slowest fresh payment | 14.2 to 18.5 s | 13.2 to 18.4 s | not measured |

The real wallets use 2,300 keys, and the scenario a fresh key for each payment, which costs more bytes. With one key for each node, one seed in eight has late payments.

## What it shows of today's relay

| run | on TCP | on the ideal line |
| --- | --- | --- |
| `swarm --uploads`, seeds 1001 to 1100 | **21 fail** | 1 fails |
| `swarm`, seeds 1001 to 3000 | 2 fail, with a few late payments: 1375 and 2054 | not run |
| `scenarios/lines/lossy-spike.toml`, seed 1 | p99 1.8 s; one payment is 0.03 s late, after its sender's restart | |

Of the 21, 18 have one or two busy wallets, and home uploads of 0.4 or 0.5 Mbit/s. They were not traced one by one. The likely cause is that such a node goes on
acknowledging while its payments wait in the kernel and the modem. The ideal line would hide that, since its sockets fill at once.
Eight seeds miss the 30 s deadline too. With a longer drain every payment comes, after 33 to 94 s at most.

That was a prediction, so it was tried on real TCP, in a case like seed 1036: ten public and six home nodes, and 547 payments a second at one home node with 0.4 Mbit/s and 1 s of queue.
Of 5,553 payments that it acknowledged, about 3,400 were late, and the slowest took 42.5 s. The cores were full during that run.

TCP costs the simulator about 6 µs of processor time for each delivery in `lossy-spike`, or two CPU-minutes for its 200 nodes.

## What is left out

- BBR's detection of policers, which sets in when a fifth of all packets are lost. Spells of such loss may be milder here than in life.
- Packets that overtake each other, and losses that come in bursts other than at a full queue.
- The send buffer's own limit, and a connection that gives up after a quarter of an hour. The relay gives up sooner.
- Tor's visits, which still take no line's time.

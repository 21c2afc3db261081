# What a real node costs

The targets, at 3,000 tx/s: a home node's CPU for each transaction is at most 1.5 bare signature checks, and a
120-peer public node's at most 2. Holding 480,000 transactions they take at most 32 and 96 MiB. Ten minutes show no
drift, with acknowledgements under 50 ms at p99. An idle home node uses under 20 MB a day.

Every figure here is from a 32-core virtual machine that simulations kept busy, so each comes with the load average.
Those that name no commit are from before stems were made to end where they turn (4f5d515).
Payments are 300 bytes. Unless it says otherwise, offers wait 20 to 60 ms and pushes 80 to 120 ms. Both scripts take
any build's `larkspur`, and fail unless nothing was refused and the pools hold exactly what was acknowledged.

## CPU

`bench/node_cost.py build/larkspur`: 8 public nodes and 113 home nodes, all real, with wallets at 16 of the homes,
for 15 s. CPU is that of all threads, kernel included, for the median node. One run each, at commit e06cfd8.

| | load before | bare check: mean; best | home | public, 120 peers |
| --- | --- | --- | --- | --- |
| default | 41 | 79.8; 51.4 µs | 84.7 µs, **1.06** checks | 124.8 µs, **1.56** checks |
| `--set fluff_chance=1` | 51 | 64.4; 50.9 µs | 69.6 µs, **1.08** | 95.4 µs, **1.48** |

These runs had too few cores, and that flatters a node: a starved one works in larger batches. With cores to spare, small
networks gave 1.2 to 1.4 at home. With 105 to 109 stand-ins for home peers (`--stand-ins`), a public node took 1.69,
1.70, 1.71 and 1.79, of which the third had offers at 15 to 35 ms, pushes at 45 to 75 ms and `fluff_chance=1`.
Stand-ins swallow the stems that reach them, so they leave out most of the cost described under "Stems".

**The yardstick moves.** A bare check takes 53 µs or about 88, presumably by whether the core's sibling thread is busy. We first
took the median of one process's timings, and it once made a home node cost 0.85 checks. Now the timing visits every core all
through the load, and the ratio is to its mean. The script also prints the ratio to the best batch, which no busy machine can
flatter and which charges the node for its neighbours: 1.65 and 2.43 in the first row, 1.37 and 1.87 in the second.

### The profile

| share of `perf` samples | home | public, 120 peers |
| --- | --- | --- |
| libsodium | 90% | 77% |
| kernel | 4% | 12 to 13% |
| our code | 4% | 7 to 9% |
| libc | 2% | 2% |

None of our functions reaches 2%. Of the public node's libsodium, some 8 points are by their addresses the links' encryption.
What could be won was at the disk: the pool's syncs and a busy sender's ([store.md](store.md), "When to sync").

Tried or weighed, and left out:

- **Reading the index a run at a time**, since 120 peers each scan it (1.2 to 1.5%): 648 against 621 ns for 64 entries, which is noise.
- **Asio's reads that find nothing** are about half of all reads, and timers are set up to 600 times a second. But all of
  the kernel is 15% of such a profile, and its largest part is sending, which on loopback includes the receiver's TCP.
- **Shorter timers cost little CPU** at this rate, as the third stand-in run shows. They cost bytes: see below.

### Stems

A node checks a stem each time that it arrives, and again when it returns as fluff. A stem passes about five public nodes, so
among 2,000 that is a quarter of a per cent more checks. Among 8 it is the largest cost after the first check, and a lottery: in
one network of six no node ends stems in an epoch, and they all go round until they repeat a link. One such run, with 8
home nodes, cost public nodes 2.57 checks and home nodes 1.65. `--set fluff_chance=1` takes that out.

The usual cure is to remember good signatures. With a table of 16,384 ids, three runs each of `--home 16 --senders 8 --seconds 6`, load about 60:

| checks for each transaction | home | public |
| --- | --- | --- |
| as built | 1.42, 1.35, 1.20 | 2.03, 2.14, 1.69 |
| remembering | 1.22, 1.20, 1.20 | 1.42, 1.37, 1.44 |

It is not built. A node would answer 55 µs sooner for each transaction that it had seen as a stem, or sent. A spy who holds a
hundred of one sender's stems could show them to every public node, time a request sent behind them, and read the route off a
difference of 5 ms. We did not mount that attack, but the gain exists only in networks too small to be private.

### At 400 tx/s, with many nodes to a core

A cluster is short of cores, so we looked for what is not the signature. `scenarios/cluster-normal.toml` with 14 public and 84 home
nodes and `fluff_chance=1`, static nodes, on 8 cores that others used too (load 27 to 43). The same binary took from 88 to 128 µs a delivery
as the machine's load moved, so the figure is all of a node's `perf` samples over those in the signature. Three runs each, in turn.

| | home | public |
| --- | --- | --- |
| before | 1.339, 1.327, 1.354 | 2.32, 2.28, 2.25 |
| after | **1.307, 1.308, 1.290** | 2.16, 2.26, 2.29 |
| after, with link-time optimisation | 1.311, 1.330, 1.349 | 2.26, 2.28, 2.31 |

That is 3% at home, and nothing that shows at a public node. It came from sending a page that waits for a sync in one piece, keeping 512 KiB of
heap that was given back and faulted in again after every page, taking the locks off Asio's sockets, and searching the index with `memchr`
(in the cache, 22 to 34 ns became 15 for an absent id). What is left is flat. At home, the pool's syncs are 3%, sockets and `epoll` 4%, and the
index's cache misses 2%. A public node's largest part is `send`, 15%, which on loopback includes waking the receiver.

| tried, and left out | what it gave |
| --- | --- |
| compiling libsodium ourselves, ten ways | 48.5 to 54.0 µs against Debian's 51.8: not worth losing its security updates |
| resting 3 ms between wake-ups, or 20 ms at home | two runs each: 0 and 6% at home, 5 and 10% at a public node, inside the noise above. It would delay every stem. |
| `fallocate` for a segment | a sync waits for the disk 4 times instead of 5, and takes 5 to 20% less CPU, of those 3% |
| a quicker parser for the lab's readers | an entry's JSON takes 0.24 µs and its id 0.20, which could be 0.08, beside 35 for each delivery in the lab |

Reads that find nothing are half of all reads, but all reads together are 1.3% at home and 3.9% at a public node, and avoiding them means replacing Asio's reactor.
The timer is 0.1 to 0.3%. A page does not read or hash bodies again: it is served from the cache of recent ones.

**A wrong measurement:** `perf record -p` put 6 and 14% in `finish_task_switch`. Sampling whole cores puts 0.7 and 1.7% there; the rest was `perf` itself.

### Catching up on a twelfth of a core

20 public and 60 home nodes at 400 tx/s with `fluff_chance=1`, of which 12 are paused for 12 s or cut off for 15, and come back to share one core.
A body that arrives twice is not checked twice. But there were four faults:

- **Two of three home nodes that we traced demoted all eight pushers** (the third, four), and then paid for offers on every link for 30 s. Tallies exposed
  what was spreading as the links opened, before the slow catch-up got there, and that counted as the pushers' misses. Now a link's first 30 s are excused while the node is
  catching up. None was demoted, and the nodes then used 47 ms a second where they had used 68 to 79.
- **The newest payments came last**, though they have 10 s and the rest 30. The first page now has the newest 2,048 entries.
- **Fresh bodies waited behind the backlog** in the node's own sockets, 2 to 4 s at the median, since a window grew until answers took 0.7 s.
  The backlog's window now aims for a queue of 0.2 s. The median was then 1 to 3 s.
- **Every answer looked up a whole page of ids again.** Lookups were 3.7% of a home node's catch-up and 7.4% of a public one's, and then 2.6 and 5.8.

After the partition, at a load of 34 to 89:

| | late payments | slowest to 99%, s | caught up, s | slowest answer to a wallet, s |
| --- | --- | --- | --- | --- |
| before | 722, 813, 21 | 13.3, 12.7, 11.4 | 18.1, 16.3, 17.4 | 0.46, 1.42, 0.51 |
| every page newest first | 0, 0, 0, 62 | 8.5, 8.6, 7.9, 12.4 | 16.4, 16.7, 14.6, 20.0 | 0.46, 0.55, 0.43, 0.55 |
| and the backlog's window | 0, 0, 0 | 7.6, 7.1, 8.5 | 14.1, 17.4, 18.2 | 0.43, 0.35, 0.51 |
| that, with only a first page of the newest 1,024 | 3, 7, 0 | 10.5, 10.8, 9.2 | 20.3, 22.0, 17.3 | 0.56, 0.42, 0.37 |
| **as built:** of the newest 2,048 | 0, 0, 0 | 8.2, 7.4, 9.4 | 17.1, 11.4, 19.3 | 0.53, 0.37, 0.62 |

The rows were not all run in turn, and the time to catch up mostly shows how busy the machine was.

**Why not every page newest first?** A payment whose sender went down with the node is due 10 s after their return, and is the oldest of the backlog.
The simulator showed it, with `slow-links.toml` at 420 nodes and a fifth of them without power from 3 s to 18: the slowest took 12.5 s before, 32.8 with
every page newest first, and 13.0 as built. That scenario is broken either way, since its backlog hardly fits the slow links. Its late payments went from 1,361 to 80,
but its catch-up from 31.7 s to 34.3, and so its `lost` from 2,517 to 7,001.

The window first seemed useless. That was while public nodes had no more of the core than home nodes, and needed all of it for fresh traffic. Such a node also
times out requests whose answers lie unread in its own sockets, and gets some 200 bodies a second twice. That is not fixed.

## Memory

`bench/node_cost.py --home 4 --senders 2 --stand-ins 109 --seconds 160`, which delivers 480,000 transactions. `RssAnon` at the end, the most of each kind:

| home | home, sending 1,500 tx/s | public, 120 peers |
| --- | --- | --- |
| 25.4 MiB | 28.3 MiB | 42.8 MiB |

With five pushers, the same run gave 26.2, 29.3 and 45.9 MiB.

Stand-ins never ask for a catch-up, so this is the steady state. With 120 real and starved peers, and 45,000 transactions, a public node had 27.0 MiB.

## Ten minutes

`bench/node_cost.py --public 3 --home 4 --senders 3 --seconds 600 --pool-mb 1024`, at commit e06cfd8. Two runs side by side,
one with its folders in memory to tell the shared disk from the node. Delays count from when a payment was due, and the
starved load generator alone was 10 to 12 ms late at p99.

| minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| load average | 49 | 56 | 66 | 69 | 84 | 86 | 79 | 82 | 82 | 75 | |
| acknowledged, p99, ms | 41 | 40 | 41 | 48 | 46 | 52 | 45 | 66 | 59 | 52 | **50.2** |
| the same, in memory | 26 | 29 | 28 | 34 | 31 | 36 | 34 | 41 | 41 | 37 | 34.3 |
| in a home pool, p50, s | .06 | .06 | .05 | .06 | .07 | .06 | .06 | .07 | .08 | .07 | .06 |
| in a home pool, p99, s | .26 | .19 | .17 | .19 | .19 | .21 | .20 | .28 | .26 | .24 | .23 |

All 1,800,000 were acknowledged and in every pool. Delivery does not drift, and nor did the nodes' CPU, sampled every 100 s.
**The 50 ms is missed by 0.2 ms.** Acknowledgements slowed as the machine's load rose, in step with the generator's own
lateness (8 ms at first, 16 in minute 8), so this run cannot rule out a small drift in them; a quiet machine must.

An earlier run, of 4 public and 6 home nodes, **failed**. In its seventh minute the load reached 326 and syncs stalled, so 91,559
payments got `queue-full`. Its other minutes had a p99 of 32 to 191 ms, with no trend. Its stems seem to have gone round until their
embargoes ended (0.5 s to a pool), and it cost 2.9 checks at home and 4.8 at public nodes.

## Traffic

`unshare -rn bench/node_traffic.py --rate N --seconds 120`: one home node with 8 public peers behind a veth, MTU 1,500, no
offloads, no delay. Bytes are sent plus received. Headers are Ethernet, IP and TCP, with the bare acknowledgements.

| tx/s | socket bytes | overhead | with headers | overhead | packets a second |
| --- | --- | --- | --- | --- | --- |
| 0 | **13.8 MB a day** | | 100.5 MB a day | | 15 |
| 1 | 45.6 | 76% | 144 | 454% | 17 |
| 10 | 294 | 13.5% | 494 | 91% | 35 |
| 100 | 2,727 | 5.3% | 3,491 | 35% | 134 |
| 400 | 10,580 | 2.2% | 11,856 | 14.5% | 222 |
| 100, pushes at 45 to 75 ms | 2,753 | 6.2% | 3,673 | 42% | 161 |
| 400, pushes at 45 to 75 ms | 10,671 | 3.0% | 12,336 | 19.1% | 292 |

The idle target is met in socket bytes, which is how the project counts, and **missed five times over on the wire**. Each of 8 links
speaks both ways about every 2 s, and each such frame of some 20 bytes travels with 66 of headers and draws 66 more in
acknowledgement. That is the price of noticing a dead peer in 5 s; 20 MB on the wire would allow one frame in 10 s.

**A wrong measurement:** the first runs gave 41% at 100 tx/s and 29% at 400. The measured node was one of 17 homes that
relayed the whole network's stems, which 12,000 would share. The script now ends every stem at its first hop. A testnet of 420
nodes at 400 tx/s, stems included, gave 4.4%.

## A public node's upload

The figures above are from when eight peers each pushed an eighth. Those below are from when five pushed a fifth each, and a public node had each fifth pushed twice. Today's shares are larger, which leaves the means alone and raises the most.
`unshare -rn /usr/bin/python3 bench/node_upload.py build/larkspur --rate N --seconds 60` reads the kernel's counts for each link of 4 home and 4 public peers,
and adds 66 bytes of headers for each packet. One run each, at a load of about 50; the last was 15 s, with 2 peers of each kind. All are kbit/s, as the public node sees them.

| tx/s | to a home peer: mean; most | from it | to a public peer: mean; most | from it |
| --- | --- | --- | --- | --- |
| 0 | 0.4; 0.5 | 0.6 | 0.4; 0.4 | 0.6 |
| 10 | 5.3; 7.1 | 2.0 | 14.5; 18.8 | 5.9 |
| 100 | 36.7; 57.8 | 4.9 | 108; 149 | 14.9 |
| 400 | 133; 212 | 5.8 | 311; 516 | 17.1 |
| 3,000 | 982; 1,540 | 19.2 | 2,542; 3,741 | 43.7 |

A home node has eight such links. The average public node has 48 home and 8 public peers inbound, which makes 8.9 Mbit/s at 400 tx/s. The simulator agrees: `normal.toml` with 200
public and 1,200 home nodes has a network overhead of 26.9%, which is 8.5 Mbit/s for each public node, without headers.

**A wrong measurement:** at first a home peer sent 23 kbit/s at 400 tx/s. The script started each public node with only the earlier ones as its outbound peers.
Four therefore had fewer than four, and such a node asks its inbound peers for offers. The script now leaves those four out.

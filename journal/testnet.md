# The testnet

The simulator runs the relay, but not its sockets, disk or API. The testnet has to check those from outside, with no
privileges, on one machine, and must not itself be the cause of what it measures. [docs/research/testnet.md](../docs/research/testnet.md)
says how to use it. The figures are single runs on 32 cores that other work shared, with the `woven` design unless it says
otherwise. Of the alternatives below only the one chosen was built.

## Links

netem needs root and can't be relied on, so links are a TCP proxy. It must know both ends of each connection, spares
included. A port for each pair would be 25,000 listeners at 60 + 360 nodes. But all of 127.0.0.0/8 is loopback, so there is one
port, and the address that a node dials spells out the pair. The proxy dials on from an address of the sender's own.

Caps are not token buckets. Each uplink and downlink is one atomic "free at" time, on which a flow books its next packet
only when its last has gone. That is round robin with no lock and no thread of its own, and since a booking starts from when the packet
was ready, a thread that wakes 3 ms late loses no capacity (`flow_test.cpp`). A flow holds a window of the path's bandwidth
times its delay, plus 32 KiB, and the proxy's socket buffers are shrunk, so a full link pushes back on the node.

`build/bench/testnet_bench` measures it from outside, with the traffic of small.toml's home links and no nodes (8 threads):

| tx/s | carried | delay beyond the latency, p50 / p99 | cores, with the senders |
| --- | --- | --- | --- |
| 400 | 6.7 MiB/s | 0.25 / 1.5 ms | 0.8 |
| 9,000 | 150 MiB/s | 6.75 / 23 ms, of which 5.4 ms is the message's time on a 25 Mbit/s line | 1.2 |

It loses no packets, has no slow start, and counts no TCP headers. After a heal it resumes within 200 ms, where TCP's back-off
might take seconds; `tests/process/kernel_partition.py` covers that with the kernel's own TCP.

## Power loss

A FUSE file system or dm-log-writes would see every write, but both need privileges that a container often lacks. A preloaded library
needs none, and the store makes only plain libc calls. It keeps a second copy of what finished syncs covered, by inode, with
names covered only by their folder's sync; after the kill the lab puts that copy back. Whatever it can't see counts as unsynced.

Can it fail a node? One changed to acknowledge before its sync lost 3 of 10,442 payments when half of 8 nodes lost power at 3,000 tx/s, and the
real node lost none. A plain crash caught that node too, since its write had not even been made. So `test_testnet.py` also runs a
node whose syncs do nothing, which passes a crash and fails a power loss.

## Not taking a node's word

Every pool is read all through the run rather than at its end. That gives the stream before a wipe or a restart, and tells when the
drain can stop. It also checks `at_ms` on every node: an entry that a finished page did not yet show can't have been there a second
earlier. Eight live streams check the same more finely. On an unloaded testnet they lagged by 29 ms at p50 and 53 ms at most.

Two wrong guesses:

- *A stem twice on one link is a duplicate.* The first 43 such reports were a real bug ([bugs/first-bugs.md](bugs/first-bugs.md)), but those that remained were
  stems that had crossed their own path, which a relay passes on deliberately and the promise allows. The witness now
  reports a stem of something that the node has already fluffed, or one stem more than 8 times.
- *An answer belongs to the moment it is read.* One that crossed a wipe by 7 ms was blamed on the new disk.

## The machine is part of the experiment

small.toml under `quick-textbook` used 16% of the machine, and links ran 0.2 ms late at p99. 60 + 360 nodes at 400 tx/s need about 16 cores, and
the result depends on what else is running:

| machine busy | links late, p99 | seconds to every node, p50 / max | |
| --- | --- | --- | --- |
| 53% | 11 ms | 1.13 / 1.95 | `quick-textbook` |
| 91% | 132 ms | 1.39 / 3.78 | no violations; warned |
| 99%, with a disk stall of 2.6 s | 305 ms | 14.5 / 29.9 | thousands of violations; warned |

So the lab measures its own timers, the nodes' wait for a core, and a sync of its own, and says when they spoil a run. It excuses nothing
for that. The disk gauge came from six testnets that broke the same promises in the same second. Nodes run some nice levels below the lab, whose
few threads carry all their links; at 10, other work on the machine starved them.

small.toml at 9,000 tx/s does not fit 32 cores, since its signatures alone take 33. `scripts/fault-runs` therefore shrinks the
network as the rate grows.

## Against the simulator, with black holes

Both ran `scenarios/black-holes.toml --set network.public=40 --set network.home=200` at `e388099b`. Times are seconds to 99% of the nodes, as p50 / p99 / max. No run broke a promise.

| seed | real processes | simulator | named, real and simulated |
| --- | --- | --- | --- |
| 57201 | 0.37 / 1.00 / 1.21 | 0.35 / 0.83 / 1.00 | 11.8, 13.7% |
| 57202 | 0.37 / 0.99 / 1.17 | 0.36 / 0.92 / 1.20 | 10.3, 11.8% |
| 57203 | 0.39 / 0.97 / 1.29 | 0.36 / 0.85 / 1.27 | 8.3, 9.8% |
| 57204 | 0.37 / 1.08 / 1.19 | 0.34 / 0.89 / 0.96 | 8.3, 10.3% |
| 57205 | 0.44 / 1.05 / 1.29 | 0.44 / 0.92 / 1.16 | 10.8, 10.8% |

On average real nodes took 5 / 16 / 10% longer, and the overheads of what nodes receive were within a point. **Two single seeds miss the 20% that we aim for**, by 20 to 25% in p99 and the slowest.
A run has about 200 payments, so those two figures rest on three of them. The 240 nodes also shared three busy cores: the lab warned of overload, and its links ran 31 to 38 ms late at p99. We did not repeat it on quiet cores.

# 10,000 payments a second across machines

**The question.** Do 200 nodes with a chain carry 10,000 payments a second for ten minutes, on the kernel's TCP with delay and loss, while a tenth of the machines lose power?
The cluster's lab had run a chain only at 400 a second, and several of its parts could not take 6 million payments.

| what was in the way | what was done | what lost |
| --- | --- | --- |
| The lab carried every link's bytes, about 5 Gbit/s here. Loss would have hit its trunks, and not the nodes' TCP. | `--direct`: nodes dial each other. | |
| A planned power loss keeps a second copy of each disk, and copies it back on the lab's main thread. | A real cut. What each node heard of the chain is recorded as it happens, so a machine can rejoin. | Shorter lives, to save disk: a node takes no payment with under five minutes left. |
| Each lab signs every payment, to learn its id. That took 240 CPU-seconds, which would have been added to each outage. | The ids are kept in a file of 192 MB. | |
| Machine 0 sent 48 bytes a payment to each of 99 machines, which works out at 380 Mbit/s. | 8 bytes, since every lab knows the ids. | |
| Each machine watched a pool live, at 35 bytes a delivery: 21 GB of records. | `--live`, to watch on a few machines only. | |
| One lost machine left a run with a chain unjudged, and each record held all the settlements. | Only machine 0 records those, and only it must finish. | |

## Rehearsals on one machine

Three labs with direct links shared six cores, which were 93 to 98% busy. The load was 10,000 a second, and one lab was killed and rejoined. Every run broke a promise, by refusing wallets.

| nodes | seconds | submitted | refused with `queue-full` | slowest to arrive |
| --- | --- | --- | --- | --- |
| 6 | 60 | 561,928 | 73,217 | 5.2 s; none late or lost |
| 3 | 600 | about 5.8 million | 1,298,689 | 5.2 s; none late or lost |
| 3 | 45 | 427,399 | 7,322 | 5.2 s; none late or lost, but half had no deadline within the run |
| 3, logging each refusal's cause | 50 | 470,155 | 137,382 | not kept; some answers took over a second |

In the last run **every refusal came from [`Overload`](../src/relay/overload.hpp)**. In the first seconds of one node's log, a lag of 0.2 to 0.33 s set its cap, and lags of 0.1 s then kept trimming it.
The floor is about 3,200 a second, so at 10,000 any such lag holds wallets back, though no payment is near its deadline. The cap then rises by only 1 to 4% a second. That is not cured.

It may also explain the 9,436 refusals of [the real hour](cold-entries.md#a-real-hour), but that is not shown. Fifty seconds of the same command refused nobody, even with two of its three nodes frozen for 0.4 s.

In the ten minutes a lab grew to 2.4 GB, and a node's disk to 2.6 GB. The killed machine was back after 18 s.
Judging made-up records of 200 nodes and 1.2 billion deliveries took 615 CPU-seconds and 9 GB, without the records' own bytes.

# Today's protocol across machines

The [last run of 14,000 real nodes](cluster.md#at-full-size) is three protocols old, and no chain's load has crossed machines.

## The questions

They were written before the runs. One machine of 32 cores holds about 500 real nodes at 400 payments a second, or 25 at 10,000, so it can answer neither.

1. **Do 14,000 real nodes match the simulator?** They find each other by discovery, and carry black-holes. Then a tenth of the machines restart, the network is partitioned once, and there is a spike.
   Four machines first show what a node costs there today, and so how few will do. Twenty then show whether a real seed can serve its 700 newcomers at once, before 200 depend on that.
2. **Does a network carry 10,000 payments a second through a failure?** About 200 nodes with a chain, some with 120 peers, on the kernel's TCP with delay and loss. A tenth of the machines lose power. At what rate are wallets refused?

## 14,000 real nodes

**They match the simulator within 19% at the median and 11% at p99, but not on the main number.** The slowest payment took 4.88 s, where the simulator gives 1.50.

Each ran once, with discovery, at `c51e69b9`. The simulator ran the same scenario and seed at `e388099b`, which lacks three fixes to catching up and uploads. Numbers in brackets are runs in [results/cluster/](../results/cluster/README.md).

| | | to 99%: p50 / p99 / max, s | named | `first-hop-away` | home overhead on the wire | caught up, s | formed in, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| black holes and spies (35) | real | 0.53 / 1.11 / **4.88** | 11.2% | 0 | 13.7% | | 45 |
| | simulated | 0.45 / 1.00 / 1.50 | 11.1% | 0 | 13.2% | | 16 |
| a tenth lose power, then a quarter are cut off (36) | real | 0.51 / 4.57 / 8.39 | | 888 | 15.1% | 7.3 | 43 |
| | simulated | 0.49 / 4.60 / 8.35 | | 896 | 13.6% | 6.5 | 15 |
| 4,200 nodes at 3,000 a second, and a tenth lose power (37) | real | 0.53 / 1.54 / 6.30 | | 201 | -0.6% | 20.8 | 11 |
| | simulated | 0.46 / 1.55 / 6.16 | | 202 | -1.5% | 9.9 | 4 |

The faults were the plan's, and there was no supernode. The spike had 4,200 nodes, since a node then takes 0.14 of a core with its part of the lab. 40 on a machine broke promises (32).

The 200 virtual machines had 8 AMD EPYC cores each, of family 26, with AVX-512 IFMA. In a sample of 3 s under load in run 35, the median one was 66% busy and the worst 94%, stolen time included.
Their hosts took over a tenth of the time from 98 of them, and 56% from the worst. 55 reported an overload, and on the worst the lab's links ran 175 ms late at p99.
So the machines were a limit. That probably explains the slowest payment, but it was not traced, and only the merged results were kept. Among 1,400 nodes on 20 machines the slowest took 1.24 s (33).

**Runs 36 and 37 each count 100 late**, which may be a cap of the record. Nothing was lost. The examples are of one watched node in each, whose entries showed over a second after the time that they claim. Both were on overloaded machines. Each was [one stall of 1.2 s](bugs/entries-shown-late.md).

A cold start of all nodes at 16 seeds takes three times as long as simulated. Nodes logged over 100,000 times that a seed had hung up.

## What went wrong

- **The first try on 200 machines never started** (34, and three more like it). The lab had addresses for only 4,096 discovering nodes, and the trials had been smaller. That wasted about 170 core-hours.
  One machine's share of the full scenario shows this in a second, at home. Run that first.
- The merge reported each node's memory as its wait for a core, so every machine of the trials looked overloaded.

## 10,000 a second

**The second question is still open: that run was not made.** The lab [is ready for it](heavy-cluster.md), but has been rehearsed on one machine only.

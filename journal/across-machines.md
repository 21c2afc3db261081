# A national load across machines

## The questions

Each was written before its run. One machine can't delay the kernel's TCP at these rates, or cut its own power. Twenty machines with one node each are the fewest of which a tenth is both a public and a home node.

1. Do real nodes now carry 10,000 payments a second for minutes, on a country's delays and some loss, while two machines lose power in silence? `96436352` did not.
2. What happens in a step to 30,000 a second?
3. Does that hold for half an hour, with 20 million accounts, makers, shops and three power cuts? Do memory and disk level off?
4. Is the spike's miss the design's, or that of four cores? By the costs below, 30,000 a second need 2.9 cores for a public node, 0.9 for its lab, and more for the network. So the later runs have eight.

All runs have 8 public and 12 home nodes, each on a virtual machine of four cores, with `cluster --direct`. Three sites have round trips of 30, 50 and 70 ms, and lose 0.05% each way.
The machines' network runs on those cores too, and takes about 0.7 of one at a public node. Their hosts took up to 1.9 cores away from some. Their processors differed from one cluster to the next.
Times are p50 / p99 / max, in seconds to every node. Each line is one run.

## First the lab

At `96436352` the lab was a limit, and needed 50 s to rejoin.

| what it did | cost | now |
| --- | --- | --- |
| Every lab signed every payment again, as its block was made. | 50 µs each, on one thread: more than a core in a spike | They are signed once, into a file. |
| It kept every body and block. | About 18 GB in half an hour, by calculation | It lets go of what its nodes have taken. A lab had 2.4 GB for 6.6 million payments. |
| A lab that rejoined got the chain's news again from machine 0. | 2 MB a second over a far link | It replays its own record, in flat tables. |
| A wallet skipped its turn while its node took a block. | 4 to 14% of turns | Only fresh funds wait for that. |
| Each try of a wallet recorded all earlier ones again. | Records of 3.6 GB, which filled a disk and cost a run its verdict | Each is recorded once. |

The lab now takes 0.3 of a core at 10,000 a second, and rejoins 10 to 15 s after the network is back. Simulated runs gave the same results before and after, on six seeds.

## What the runs found

| commit | run | result | cause |
| --- | --- | --- | --- |
| `96436352` | `cluster-steady`, two machines down for 90 s; AVX-512 | 1.5% refused; 0.69 / 4.96 / 14.8; 594 late; the two caught up in 73 s | A slow node was starved. |
| `23aaaa7d` | The same; no AVX-512, so libsodium | **13% refused; 5.1 / 35 / never.** One returning node had not caught up by the end. | Signatures. A public node took 1.9 cores. The one whose host took 0.65 of a core away got its payments in 9 s at the median. |
| `f3f8efaa` | 45 s of it with no fault, on the same machines; [AVX2](signature-lanes.md) | None refused; 0.44 / 3.1 / 7.0 | All of that tail came before the first pool. [A hop whose ledger was a block behind declined a public sender in silence](further-hops.md). |
| `31512a46` | Nine minutes of `cluster-half-hour`, with 20 million accounts; AVX-512 | **The network carried 6,000 to 9,500 a second, and refused the rest.** Not judged, since machine 0's record was cut short. | Reads of accounts; see below. |
| `bc209404` | `cluster-steady`, two machines down for 95 s; AVX-512 | None refused. Among the nodes that stayed up, the median was 0.2 to 0.6 s, p99 about 1.4, and the slowest 4.4, through the cut too. **The two that returned needed up to 64 s, and 427,093 payments were late at them.** None was missing at the end. | See below. |
| `bc209404` | `cluster-steps` | **21% refused, or 29% in the spike;** 1.0 / 11.8 / 13.1; 35,016 late. All was on time 6 s after the spike. `96436352` refused 36%, and had 442,217 late. | Not traced. Stems slowed first, and then one maker's node fell 8 s behind. |

At `f3f8efaa` a public node took 150 µs a payment, and a home node 90. Signatures were 22% of the first, and the kernel 28%, mostly in waking threads. On one machine at full load, batches are large and hide that. It led to [passes of 2 ms](batches.md).
At `bc209404` they took 95 and 55 µs, on other processors.

**The tail with no fault** is still 2 to 4 s. A tenth of the lab's payments spend money from a block that takes up to 2 s to reach the other nodes. In the simulator that explains a slowest of 2.6 s. The rest is not traced.

**A return.** The home node caught up in about 35 s, on 1.7 cores. The public one took 64 s, while its host took one to two cores away. Each spent about 55 CPU-seconds on 950,000 missed payments, where their steps alone should take 11.
Meanwhile fresh payments waited at the public node for 9 to 26 s at the median. It had judged itself short of processor, and so [fetched the oldest first](falling-behind.md), though blocks were about to bring those. That is by its log, and is the first thing to try next.

**Twenty million accounts.** A ledger that is not resident was read from the disk for every payment, past every cache, [so that timing shows nothing of stems](engine.md). A public node made 17,000 such reads a second, or 1.7 for a payment.
Its 24 readers took 60% of its processor time, and the kernel's disk threads about as much again. The deciding thread waited for a core for as long as it ran. Own payments took 1 to 2 s to come back, so the nodes refused wallets, whose tries each second then took more.
We had guessed that steps would bind. They took 0.3 s of their 2.

Since `bc209404` [accounts that blocks have named skip the disk](quick-steps.md). Eight minutes of the same scenario then ran to their end, with a spike and two power cuts. One public node fell from 1.4 cores to 1.0 as that table filled, and levelled off at 550 MiB. Folders had 3.4 to 4.0 GB, or 5.2 at the makers.
**That run has no verdict, and its records were not kept.** The judge read the whole plan for each refused payer, which is mended. It then spent over six minutes on one thread, in a place that is not traced. Profile `merge` with shops and a million payers before the next run.

## Not answered

Half an hour was not run. At that length the folders may not fit in 8 GB.

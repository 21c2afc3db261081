# A national load across machines

## The questions

Each was written before its run. One machine can't delay the kernel's TCP at these rates, or cut its own power. Twenty machines with one node each are the fewest of which a tenth is both a public and a home node.

1. Do real nodes now carry 10,000 payments a second for minutes, on a country's delays and some loss, while two machines lose power in silence? `96436352` did not.
2. What happens in a step to 30,000 a second?
3. Does that hold for half an hour, with 20 million accounts, makers, shops and three power cuts? Do memory and disk level off?
4. Is the spike's miss the design's, or that of four cores? By the costs below, 30,000 a second need 2.9 cores for a public node, 0.9 for its lab, and more for the network. So the later runs have eight.

All runs have 8 public and 12 home nodes, each on a virtual machine, with `cluster --direct`. The machines have four cores until [the runs on eight](#eight-cores). Three sites have round trips of 30, 50 and 70 ms, and lose 0.05% each way.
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

## What the runs on four cores found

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
Meanwhile fresh payments waited at the public node for 9 to 26 s at the median. It had judged itself short of processor, and so [fetched the oldest first](falling-behind.md), though blocks were about to bring those. That is by its log. [It did not happen again](returning-node.md), and a disk read for each payment of a block was the larger cause.

**Twenty million accounts.** A ledger that is not resident was read from the disk for every payment, past every cache, [so that timing shows nothing of stems](engine.md). A public node made 17,000 such reads a second, or 1.7 for a payment.
Its 24 readers took 60% of its processor time, and the kernel's disk threads about as much again. The deciding thread waited for a core for as long as it ran. Own payments took 1 to 2 s to come back, so the nodes refused wallets, whose tries each second then took more.
We had guessed that steps would bind. They took 0.3 s of their 2.

Since `bc209404` [accounts that blocks have named skip the disk](quick-steps.md). Eight minutes of the same scenario then ran to their end, with a spike and two power cuts. One public node fell from 1.4 cores to 1.0 as that table filled, and levelled off at 550 MiB. Folders had 3.4 to 4.0 GB, or 5.2 at the makers.
**That run has no verdict, and its records were not kept.** The judge read the whole plan for each refused payer, which is mended. It then spent over six minutes on one thread.
By reading, that was a tree of every arrival, built for one node after another once the payments' bytes passed half a pool. With a hash table on all cores, 4.5 million payments take a minute, and 19 million take five minutes and 23 GiB on five cores.

## Eight cores

These are `cluster-half-hour` with shorter phases, on machines of 8 cores and 32 GiB. Each is one run, on hosts that we did not choose, so the rows can't be compared closely.
*Steal* is the cores that a host kept from a machine. Refusals count payments that were refused at least once.

| commit | hosts | at 10,000 a second | a minute at 30,000 | what it showed |
| --- | --- | --- | --- | --- |
| `c957c763` | AVX-512; steal of up to 4 | **Refusals from the first second** | 38% refused in all. The four machines that lost power were not judged, since we failed to gather their records. | Steal rose and fell with the reads of accounts, which cost the host too. So [the whole ledger is now in memory](accounts-in-memory.md) if it fits. |
| The same, with 500,000 accounts, no power cut, and a spike of 40 s | The same | None refused; 0.2 to 0.45 / 0.4 to 2.2 / 4.1 | 47% refused in all; 3,002 late | The makers' deciding threads were full at about 17,000 a second. **A replaced payment stayed open** in their pools ([W64](wrong-answers.md)). |
| `500a9cf6` | AVX2; steal mostly under 0.3 | 0.15 / 0.3 / 4.4 | 18% refused in all; 3,269 late, and 15 past the 30 s | 20 million accounts now cost no reads. The spike held for 10 s, and then a maker fell behind. W64 showed 1,400 times. |
| `51aac27c` | AVX-512; steal of up to 4.8 | None refused; the slowest took 4.9 | 39% refused in all; 64,628 late | W64 was gone. The busiest sender's host kept half of its cores. **One pledged sale was unpaid.** |

That sale was the lab's fault, by reading. Its chain takes no draft for honest payers, and passed over a nonce 35 s after the wallet's first try, though wallets tried for 30 s more. It passed over 3,918 acknowledged payments so. It now counts from the last try, and the half hour had 7.

**A maker's misses.** In the second run, lookups in the pool by short id took 14% of a maker's deciding thread, and its marks and book 9%. We moved both to a table that can be prefetched, and overlapped the misses of each pass.
In the third run the lookups took 5%, on other processors. The gain alone was not measured. We had guessed that huge pages would then close the gap. They did not: the profile is flat, with the kernel at 12 to 17% and nothing else over 6%.

## The half hour

`bb874170` ran `scenarios/cluster-half-hour.toml` unchanged, once, with AVX2. [The result](../results/cluster/29-half-hour-on-20.json) has every second. **It missed its aims in the spike, and at the machines that returned.**

| aim | measured |
| --- | --- |
| Nothing wrong | Met. 18.8 million payments were acknowledged. None was invalid or delivered twice, five shops were each shown all 188,083 sales, and all 185,058 that were pledged were paid. |
| Nothing lost | All came in the end. But **791,039 missed the 30 s**, which the judge calls `lost`. Only machine 7 took that long to catch up. |
| Nothing late | **27,467 were late.** With no excuses, 2.75 million took over 10 s to some node, which counts all that returning nodes had missed. |
| From the first try, p99 is 2 s and the slowest 10 s | **0.16 / never / never.** 114,613 payments were still refused after 30 s of tries. From the acknowledgement it is 0.16 / 6.3 / 49.6. |
| Under 1% refused in the spike | **38.6%** at the first try. **531,491 waited over a second for an answer**, and up to 6.9 s. |
| Under 0.1% refused outside it | **0.21%.** All but 666 of those came in the 30 s after the spike. |
| Memory levels off | Nearly. A maker had 2.1 GiB before the spike, 2.30 after it and 2.32 at the end. A home node had 1.7, 1.89 and 1.91. |
| Disk levels off | **No,** since blocks are kept for 80 minutes. A home node had 3.4 GiB after ten minutes and 5.0 at the end, and the busiest sender 7.3. [The sizes for an hour](../docs/research/capacity.md#figures) are calculated. |

**At 10,000 a second** the network is calm. In the 1,361 seconds away from the spike and the cuts, none was refused. The median second had 0.15 / 0.27 / 1.7, and the worst 0.9 / 1.6 / 3.9. A public node took 1.6 cores, and a home node 0.9.
The two cuts outside the spike cost the other nodes 5.7 s at most.

**The spike.** The deciding threads of the three makers were 85 to 95% busy, and the other public nodes' 67 to 92%, while several cores of each machine stood idle. So more cores are no cure, and that answers the fourth question.
Wallets' retries added to the load. The host of one busy home node kept up to 4.6 of its cores, and that node was most often last.

| returning machine | down for, s | the slowest new payment to it, s |
| --- | --- | --- |
| 4 and 14 | 54 and 68 | 12.5 and 12.8 |
| 7 and 9, cut in the spike | 109 and 83 | **49.6** and 24.7 |
| 3 and 18 | 93 and 104 | 22.4 and 18.6 |

**A return.** Most new payments reached these within a second. Those that spend fresh funds [wait for their block](returning-node.md), and so for all the blocks before it.
Machine 7 took about 45,000 missed payments a second, with its deciding thread 85 to 90% busy, after 10 s of loading its accounts from a cold disk. On our own machine that rate was 70,000 to 120,000.

**How the run was eased.** A machine's disk that can lose power has only 8 GiB. So the six that were cut are among those with the fewest wallets, and their folders were copied to a larger disk while they were down. Nothing else kept them down but the 45 s of silence and their labs' replay.

## Not answered

- A spike of 30,000 on such machines needs a deciding thread that is, by our estimate, a third cheaper at makers and public nodes, or pledges and steps on threads of their own. That is a redesign, and was not begun.
- Why answers took over a second. The lab queues a node's requests beyond 256 connections, so part of that wait may be its own.
- The hours that the target names, and privacy at this rate.

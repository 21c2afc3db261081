# What a wallet's request costs

**Problem.** One node on four cores should take 40,000 payments a second in batches, and 30,000 singly. The last release took 20,000 and 15,000.
Nothing timed a gateway, or a flood of questions, with the answers checked. So `capacity` got a `gateway` shape, `--questions` and `--size`.

Unless they say otherwise, figures are from a 2.3 GHz Xeon with a load average of 30 to 70 on its 32 cores, so runs differ by a tenth or more. *Before* is `c800241b` with libsodium, and *after* has AVX2.

## Each way in

These are microseconds of the deciding thread, from `perf`, before the changes below.

| request | µs | what it was |
| --- | --- | --- |
| A search of a gateway's ids | **470** | It read each of about 400 bodies, and hashed it for its id |
| A payment in a batch | 29 | Cache misses, evenly spread: 12 in the relay's own payments, 6 in their records, 4 in the ledger's step |
| A single payment | 33 | The same. The HTTP thread took 26 for a request, half of it in the kernel |
| A lookup | 10 to 20 | A seek in the spends, and three reads of files |

## What changed

| change | gain by itself |
| --- | --- |
| [Signatures on AVX2](signature-lanes.md) | 34 µs of the workers' |
| A gateway keeps its newest ids whole, for two minutes and up to 32 MiB | A search fell from 470 to 90 µs |
| During a step, an own payment's verdict takes the account from the step or the cache | It had read RocksDB twice, on the deciding thread, which took 0.4 to 2.5 µs for the average payment |
| Records are indexed by rings, and not by intrusive lists | `keep` fell from 2.0 to 1.1 µs in the profile. That does not show above the noise of whole runs |
| Fewer allocations in a batch, and prefetching | About 1 µs in the profile, together |

## Results

`capacity wallets --cores 4 --seconds 12 --skew 0.6`, in turns, on seeds 95201 to 95203. *After* also has the quicker steps and the prefetching of own payments.

| offered a second | taken before | after | µs on the deciding thread and on others, before | after |
| --- | --- | --- | --- | --- |
| 40,000 in batches | 19,900, 27,500 and 15,000 | **32,200**, 40,000 and 40,000 | 24 to 28, and 72 to 78 | 17 to 19, and 34 to 36 |
| 30,000 singly | 14,400, 29,900 and 29,500 | 30,000, 30,000 and **19,900** | 27 to 36, and 87 to 124 | 18 to 23, and 54 to 73 |

Nothing that was acknowledged was late or wrong. Before, the two better runs of single posts answered after 1.5 and 2.3 s at the median, and now after 0.04.
**One run in three still refused many**, and we did not trace why. Other work shared the disk and the cores. A window that stays shut is not the cause, as far as we can tell: a node that we froze for 1 or 2 s was back at its full rate a second later.

On an idle EPYC without AVX-512, `31512a46` took everything in all six runs, of 8 s each. So did `96436352` in four of six, with its cores nearly full: that machine is faster than the one which gave it 20,000 and 15,000.

| offered a second | taken by `96436352` | µs on the deciding thread and on others, then | now |
| --- | --- | --- | --- |
| 40,000 in batches | 32,341, 40,000 and 40,000 | 17 to 24, and 75 to 102 | 15 to 20, and 31 to 37 |
| 30,000 singly | 26,030, 30,000 and 30,000 | 19 to 24, and 98 to 118 | 18 to 20, and 55 to 60 |

So the gain is in the signatures. The deciding thread has only won back what it had lost since that release. Memory rose, from 310 to 380 MiB to 490 to 570.

| also measured | result |
| --- | --- |
| A gateway at 6,000 payments and 870 searches a second, seeds 95211 to 95213 | 34 to 37 µs a payment on the deciding thread, from 56 to 61. The searches' p99 is 0.06 s, from 0.10 to 0.21 |
| A gateway at 20,000, on four cores with the lab and a second node | All in two runs with AVX-512. With AVX2 and `--questions 2000` it refused 31% |
| 34,000 lookups a second beside 2,000 payments | All answered, with a p99 of 0.16 s. Payments were answered within 0.1 s |
| Payments of 170 and of 1,000 bytes, at 15,000 | 23 and 21 µs on the deciding thread, and 40 and 52 on others |
| Five million accounts, at 15,000 | 24 and 86 µs, since accounts are then read from the disk |
| The lab itself | 0.3 cores for `relay` at 20,000, and 0.7 for 30,000 single posts |

## What lost, and what is left

- **Another allocator.** In two runs each, the deciding thread took 24 µs with glibc, 21 to 24 with a larger cache for each thread, 20 to 22 with its huge pages, and 19 to 20 with mimalloc.
  mimalloc took 27% more memory, and Debian has no static one. glibc's huge pages can be set only from outside the program, and would swell a small node.
- **Reading the ledger for a gateway's states**, as a lookup does. A stranger could then order a thousand reads of the disk with one request. So a list waits for the end of a step.
- **We expected one large cost in the outbox.** No function there takes over 1 µs. An own payment is in about ten tables, and comes back to them cold three times: when it is sent, witnessed and confirmed.
- **Single posts write more than batches**, up to 4,500 bytes each at 8,000 a second. Each of up to 500 syncs a second writes whole pages to two files.

# A benchmark of capacity that checks every answer

## The problem

`bench/node_throughput.py` said that a node relays 30,000 payments a second. It has no chain, no wallets and few keys. [The study of capacity](study-capacity.md) added those,
and five nodes then carried 3,500. Beyond 12,000, with the limit raised, they acknowledged payments and delivered them late, which no count of throughput shows.

## The options

| option | why, or why not |
| --- | --- |
| The testnet, with `[chain]` | It judges every promise, but all bytes pass through the lab's proxy, and its chain and readers are made for hundreds of payments a second. Not tried at these rates. |
| Python, like the other benchmarks | A million accounts and blocks of 60,000 ids are beyond one interpreter. Not built. |
| The study's program | It has its own HTTP client, cipher framing and wire, so any change of the wire breaks it. |
| **A command of the lab, on the project's own codec and HTTP client** | Chosen. It follows the wire by itself, and `--program` runs an older node while the versions overlap. |

[The guide](../docs/research/capacity.md) has the method.

## Payments that went missing

One run of `relay` at 50,000 a second ended with 59 payments missing. With blocks 2.6 s apart it was 1,887, and all were the busiest payer's. It makes 670 a second, and its cap holds 1,750.
The source declined the surplus, which only a later request can bring. But the peers that push the load answer none, and had counted each push as an acknowledgement. No node would have given that.
They now hold a surplus back, and its wait counts towards its time.

Then we made the fixed limits bind on five nodes with wallets, in one run each. Nothing that was acknowledged was late or missing.

| limit | load | what happened | slowest, s |
| --- | --- | --- | --- |
| A payer's cap | 20,000 a second, `--skew 1.1` | 11% got `queue-full`. | 1.1 |
| The pool's size | 30,000, `--pool-mb 64`, blocks 7 s apart | 37% got `fee-too-low`, so no pool filled. | 0.6 |
| Unsynced bytes | 30,000, and one node's disk hung for 5 s | 6% got `queue-full`. | 3.7 |

The limit on declined ids was not made to bind. What is beyond it is found by a whole tally.

## A national load on the testnet

`national.toml` first seemed to collapse: over 100,000 payments were late or lost. But live streams showed entries 37 s after their time, and the judge believes the reader then.
In a traced run the nodes had next to no lag. The lab read one chunk in each turn of a loop that also signed and posted payments. Readers now have threads of their own and take all that has come, and payments are signed beforehand.
Beast's eager mode alone made it worse, since its read then returns only at a pause in the stream.

| seed, on an EPYC with 32 cores and AVX-512 | refused | late | to every node, p50 / p99 / max | CPU seconds |
| --- | --- | --- | --- | --- |
| 401, with the new readers, and about 11 cores to itself | 141,025, and 68,686 were answered slowly | 0 | 0.45 / 3.97 / 6.29 | 492 |
| 411 at `1a0d5830`, nearly quiet | 0 | 0 | 0.48 / 1.83 / 7.85 | 877 |
| 412 at `1a0d5830`, quiet | 0 | 0 | 0.40 / 1.75 / 4.16 | 965 |

So it wants about 20 cores, and the lab warned even then that nodes had waited for them. A payment takes 67 µs at home and 125 to 140 µs at a public node, on all threads.
That is over twice what `capacity` shows. Each node there has single posts to sync, and sends many small messages. The profile is flat: signatures, ciphers, syncs and the lab's proxy take about a tenth each.

## With AVX-512

On the same machine. It was *crowded* while its load average was 50 to 100, and a thread then takes up to twice as long, even on cores of its own.

| case | runs | a second, in time everywhere | deciding thread, µs |
| --- | --- | --- | --- |
| `relay --rate 50000 --peers 120 --cores 8`, at `1a0d5830`, beside the next row | 1 | 50,000, with p99 at 0.28 s | 14.6. Two runs of `da49afda` took 11.6 and 12.0, and the two were not timed side by side |
| `wallets --rate 30000 --one-at-a-time`, at `1a0d5830` | 1 | 29,714. The rest got `queue-full`, and we did not trace why | 25.9 |
| `relay --rate 100000 --peers 16 --block-every 1` for 6 s, crowded, with all on ten cores | 1 | 100,000, but the slowest took 6.7 s, so that would not last | 9.1 |

A home node with no wallets, beside `185ce3b3`:

| | runs | `185ce3b3` | now | without lanes |
| --- | --- | --- | --- | --- |
| µs a payment at 400 a second, on all threads (`capacity wallets`) | 3 | 92 to 93 | 34 to 36 | 87 to 91 |
| MB a day at that rate (`node_traffic.py`) | 1 | 11,001 | 10,990 | |
| MiB with 16,000 payments, on an open ledger (`node_cost.py`) | 1 | 3.7 | **4.2** | |
| MiB with 480,000, and a chain of 100,000 accounts | 1 | 40 | 35 | |

One whose wallets had sent half of those 16,000 took 7.8 MiB, against 4.8.

## The first figures

`185ce3b3` and `206bea5a`, which has the new store and evidence of rivals, ran alternately, three times each, on a quiet EPYC with 32 cores. Each run had 15 s of load, with `--seed 77`.
The second and third cases raise `overload_per_second` to 36,000. Nothing was late, missing or wrong in any run. Microseconds are those of the first public node's deciding thread, for each payment.

| case | figure | `185ce3b3` | `206bea5a` |
| --- | --- | --- | --- |
| `network --rate 5000`, default settings | payments a second | 3,873 to 4,027 | 3,833 to 3,919 |
| `relay --rate 12000 --peers 120 --cores 8` | µs | 50.6 to 56.0 | 48.9 to 53.0 |
| `network --rate 10000` | µs | 28.0 to 30.7 | **32.9 to 36.0** |
| | disk, MiB | 177 | **196** |
| | seconds to answer after a kill | 0.7 to 0.8 | 0.8 |

By default a constant still refuses the rest. The first row is above that constant's 3,600, presumably since a short run profits from its burst.
Relaying costs what it did. A node whose wallets pay costs about a sixth more on its deciding thread. That was not profiled. The likely cause is [the record](records.md) that each own payment now has.

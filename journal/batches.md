# A public node reads its pool once for all peers

## The problem

At 100,000 payments a second the deciding thread has 10 µs for each. With 120 peers it took 17 to 19, and the aim was 7.
In a profile at 40,000 a second, 5.3 of its 13 µs went on peers. It read each entry's row 240 times, for feeds and tallies, and counted a reference to its body 60 times.
Each of 30 messages was sorted by looking into its bodies. The workers meanwhile read the cache line that has the count.

## The options

| option | why, or why not |
| --- | --- |
| One message for all peers with the same slices and cursor | Not built. The lab's stand-ins have just four subscriptions, so it would shine there. Real peers' shares differ, and so do their cursors under load. |
| **[Pages of the log](../src/relay/fluff/exchange/log_pages.hpp) that all cursors share** | Chosen. A peer pays only for picking its slices, whichever they are. |
| **[A push](../src/relay/fluff/exchange/push.hpp) that only names places in those pages** | Chosen. The worker that encodes it sorts its bodies, and counts no reference. A shell must ask for that, since tests and the simulator hand messages to other relays. |
| Encode each body once | Not built. A head depends on the one before it on its link, and [the key tables](encoding-for-many-peers.md) save 16% where keys repeat. |
| **Rest those tables where a trial shows that they save under 2%** | Chosen: feature bit 14. Heads are still packed for each link, at 1.4 µs a payment where a plain copy would take 0.3. The simulator does not model the rests, so a busy link may carry 2% more than it says. |
| One pass of the pool for all tallies | Not possible: each peer has its own salt and stretch. The pass is only made tighter. |

No decision of the protocol changed. `spike` and `hostile`, at 230 and 200 nodes, give the same JSON with the old feed and the new.

## What each change gains

All figures are µs for a payment, on a Xeon with AVX-512 whose load average was 30 to 80. The programs ran in turns:
`capacity alone --rate 40000 --peers 116 --block-every 1 --skew 0.6 --seconds 7`, on seeds 76101 to 76103. The later programs have other changes too, so the last column is the better guide. It is from one profile of each, in the `relay` shape.

| each adds to the last | deciding thread | other threads | feeds and tallies, on the first |
| --- | --- | --- | --- |
| Before | 15.4, 15.7, 14.9 | 38.6, 41.6, 39.3 | 5.3 |
| Shared pages, sorting by dealing, and runs of rows for tallies (`e5e213a2`) | 14.1, 14.0, 13.4 | 39.7, 40.6, 39.5 | 2.8 |
| Lent pushes, and resting tables (`3e3a9b36`) | 12.8, 12.0, 13.1 | 37.2, 34.4, 37.7 | 1.3 |

Of those last two, lending saves the deciding thread's share. The rests took the workers' encoding from about 6 to 2.

**Blocks that are late made the node slower still.** The pool kept a check of the whole id for its newest 524,288 entries, which is 5 s at 100,000 a second. For an older one, a block's look-up read and hashed the body.
It now keeps twice as many as are open. With `--confirm-after 9` at 60,000 a second, the thread took 7.4 in place of 8.5, in one run each.

## Passes of 2 ms

On twenty machines at 10,000 a second, the kernel took 28% of a public node's time, mostly to wake threads. A loop with time to spare wakes for each packet, and wakes a worker for each signature.
So a loop whose workers are loaded now [sleeps out the rest of 2 ms](../src/link/paced_loop.hpp). The runs are `capacity network --rate 4000 --one-at-a-time -- --signature-check avx2`, with five nodes on five cores.

| | public node: deciding thread + others | home node | thousand context switches in the run |
| --- | --- | --- | --- |
| Before, six runs | 62 to 68 + 114 to 126 | 38 to 42 + 93 to 104 | 480 to 551 |
| **Passes**, two runs | 41 to 43 + 97 to 100 | 29 to 31 + 85 to 93 | 388 to 409 |
| Workers also woken only at a pass's end, three runs | 39 to 44 + 93 to 101 | 27 to 32 + 85 to 96 | 388 to 409 |
| And a further worker only for 32 more signatures, three runs | 37 to 44 + 84 to 101 | 27 to 31 + 79 to 96 | 382 to 389 |
| Passes as they are now, one run beside a build | 51 + 114 | 35 + 102 | 399 |

The third and fourth gain too little, and were not kept. With wallets that post batches, the gain was within the noise. Payments reach all nodes about 10 ms later.
[An earlier try](worker-pool.md#what-failed-and-wrong-guesses) had found no gain, on cores that were full.

**The first version held one inbound link to 90,000 a second.** Such a link has 128 KiB waiting at most, and so brings no more in a pass. Our runs had a pusher for each 10,000, and missed it; `bench/node_steps.py` showed it.
The loop now does not sleep just after a read of 32 KiB, and that link brings 145,000 to 175,000.

## Payments that were missing at every node

One run at 100,000 a second ended with 9,276 missing, even at the source. With the source on three cores, two runs lacked 12,383 and 2,485.
In the second we counted: no node declined a payment or lacked room for one, and the lab's pushers had 1.6 MB unsent when they closed their sockets, 2 s after the last push.
A socket that is closed with input unread throws that away. The pushers now stay until the source's pool shows all, and the same overload then lost none.
We had suspected a payer's cap, but only the busiest payer comes near it. There is no test: a source that was merely frozen for 4 s lost nothing with the old lab either.

## What is left

[Later work](last-microseconds.md) took 2 µs more off. Until then, **the aim of 7 µs was missed.** On 16 shared cores the relaying node's thread took 10.5 and 10.7 at 100,000 a second, so it was full. None was late, but the slowest took 3.4 and 4.2 s, and blocks made 4 and 18% of the deliveries, which fails the run.
A home node's thread takes 7.0 by itself, so most of the rest is not for peers. It is the pool, the policy and steps, and no function has over 0.55.

The home node was within 0.1 s of its peer in both runs. So no window or budget of its own binds at that rate. It fell behind by 4 s only when it was short of cores, and eight workers with libsodium check about 104,000 a second.
Two limits are next, by calculation. A public node keeps 3.3 s of bodies in memory at that rate, and reads older ones from its disk. A peer that is 5 s behind is offered what it would be pushed.

| also tried, in one or two runs | deciding thread | why it is not in |
| --- | --- | --- |
| The whole heap on huge pages, by `GLIBC_TUNABLES` | 8.0 and 8.2, against 8.4 and 9.5 | 70 to 150 MiB more. It should depend on the load, and is the most promising next step. |
| mimalloc | 8.5 and 8.8, or 8.0 and 8.2 on huge pages | The gain is the huge pages'. So each payment still has an allocation of its own. |
| Prefetching rows for tallies | 0.1 less | Eight lines for 1%. |

The cipher takes 7 µs of the workers, and is now their largest cost for peers.

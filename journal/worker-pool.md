# Ciphers, codecs and sends leave the deciding thread

## The problem

A public node with 120 peers took 50 to 59 µs of its deciding thread for each payment, and so failed at 15,000 a second.
[The profile](study-capacity.md) gave 33 of those to encoding, ciphers, hashes of ids and sockets. None of that decides anything.

## The options

| option | why, or why not |
| --- | --- |
| Threads that own the sockets, with queues to the deciding thread | Not built. Every message would cross threads, and waking a thread costs the waker 16 µs here. A home node has about 125 packets a second, so it would need a second way, and links that move between the two. |
| **The loop keeps waiting on the sockets, and the work is a job** | Chosen. The signature workers already shared their time fairly, and already left a light load to the loop. So they became [one pool](../src/link/worker_pool.hpp) for both. |
| Reading the socket on a worker too | Not built. A node reads each payment twice and sends it thirty times. |

Each direction of a link has one job at a time, so it needs no lock and keeps its order. A link has no room while its write is with a worker, so output is still made only when there is room.
Under 4 KiB the loop does the job itself, whatever the load. So a stem does not queue behind other links' large writes.

## What each change gained

`larkspur-lab capacity relay --peers 120 --accounts 100000`, at 10,000 or 12,000 a second. The machine's load average was 20 to 90, on 32 cores, and each row is one or two runs.
The times are threads' CPU time for each payment. The pool and the blocks took about 12 µs in all of them.

| change | the deciding thread, µs | |
| --- | --- | --- |
| Before, `916b2b2d` | 52.6, 59.4 | |
| Frames on the workers | 25.2 | |
| A transaction's count on a cache line of its own | 22.8 | Counting and releasing references fell from 4.9 to 2.0. |
| [A quicker encoder](encoding-for-many-peers.md) | the same | By its own benchmark, it saves the workers 6 µs or more. |

Once the pool prefetched too, the thread took 15.2 and 16.3 µs at 30,000 a second, with `--skew 0.7 --block-every 0.5`. It was starved of cores, and offered 3 and 28% in place of pushing. The target is 12.

A small node, at 400 a second with 8 peers, ran beside the old one twice, both without lanes. A public one took 110 and 107 µs, against 101 and 110. A home node took 86 and 83, against 79 and 87.
Memory was within 1 MiB, and delays within 10 ms. **A catch-up leaves more memory behind:** 15 to 16 MiB after 100,000 payments from three peers, against 9. With one arena in the allocator it was 14. The larger reads are the likely cause.

## The roofline

Microseconds for each payment, with 120 peers that each take a quarter. So a payment is sent 30 times.

| stage | floor | now | where |
| --- | --- | --- | --- |
| Sealing, with libsodium's secretstream | 9.9 | 9.4 | workers |
| Sending | 4.3 | 5.4, with the workers' wake-ups | workers |
| Encoding | 0.3, a plain copy | 3.6 | workers |
| Opening, decoding and hashing | 0.9 | 1.3 | workers |
| Walking the pool for each peer, and counting references | 0.6 | 3.5 to 4.3, and 7 when starved of cores | the loop |
| Sleeping, and waking workers | 0 on a full loop | about 2 at 12,000 a second | the loop |

The workers take 25 to 32 µs in all, with the signature. That is under two cores at 50,000 a second, so the loop still binds first.
AES-GCM in libsodium 1.0.18 would seal in 6.2 µs. It needs a new wire version, and a second cipher for processors without it. It was not built.

With lanes, these threads bind. The floors are those of [the study](study-capacity.md) for what is left on the loop, and [the runs](capacity-benchmark.md#with-avx-512) are few.

| case | thread | floor | now | so it is full at, a second |
| --- | --- | --- | --- | --- |
| 120 peers | the loop | about 1.6 | 11.6 to 14.6, or 18 on a crowded machine | 68,000 to 86,000, or 55,000 |
| 16 peers | the loop | about 1.1 | 9.1 | 110,000 |
| Single posts | `http` | about 13, its system calls | about 37 on a crowded machine | 27,000, and about 30,000 on a quiet one |

With 16 peers no function has over 6% of the loop. The largest are cache misses in the ledger's and the pool's tables.

## What failed, and wrong guesses

- **Writes of 16 KiB** would have held a link to 16 KiB for each pass of the loop. So [the size](../src/link/write_size.hpp) follows what the link has lately carried.
  The first rule counted all time. Once a pass takes over 12 ms, that size can never grow, and a starved node stays starved. Time that a link waits for us no longer counts.
- **A quarter of a core as a light load** suited slow checks. With lanes it left 20,000 signatures a second on a loop that had no time to spare. It is now a sixteenth.
- **Filling every job to 32 checks** put slow checks in a row that could have run side by side. A worker now takes more only to fill its last lanes.
- **Freeing messages on the workers** was the plan. But then each reference count moves between cores 60 times. The loop lets go of them, and the allocator takes about 1 µs there.
- **Prefetching recent bodies** seemed to gain nothing, since it was tried while peers kept up. See below.
- **A nap of 2 or 4 ms in each pass of the loop**, so that more would share each system call. On 20 nodes at 4,000 a second, a public node took 4.9 and 5.0 s of CPU, against 4.4. Busy cores make such batches by themselves.
- **Huge pages** from glibc left the thread's time with 120 peers as it was, and saved an eighth with few.
- **mimalloc** saved a sixth on all threads under single posts, in one run. It is not in, since its memory at a small node was not measured.

## A cliff behind the recent bodies

With the machine's other cores busy, the thread was too slow for 50,000 a second and 120 peers, and its pushes fell behind. Memory had 16 MiB of bodies, which is 0.6 s.
Beyond that each body was read and hashed again for each of 30 peers. So the pool now keeps the last 5 s, for which a peer is pushed to.
The peers were then each at a place of their own, and counting references took a third of the thread in cache misses. So the feed prefetches.

| each adds to the last | deciding thread, µs | pushed to the stand-ins | late at the home node |
| --- | --- | --- | --- |
| before, in three runs | 20.7 to 23.3 | 27 to 59% | 0 to 193,470 |
| 5 s of bodies, in one run | 19.9 | 71% | 126,934 |
| prefetching, in one run | 17.9 | 100% | 0, but only just |

The load average was 60 to 90, on 32 cores. The price is 110 MiB at that rate, and nothing below 6,000 a second.

## What is left

The walk for each peer was six times its floor. Peers [now share it](batches.md).

## Races

`make test-races` is part of CI. It builds the node with the thread sanitizer, and the plain lab loads it for about 25 s.
Two races were planted, by letting the workers share their buffer for sealing, and then the one for opening. It caught both.

# Checking signatures on several cores

## The problem

A node did everything on one thread, and 85% of a catch-up is libsodium's signature check, at 50 to 65 µs each. So a node could take about 15,000 payments
a second, however many cores it had. At `75cfe4c` a new node on four cores took 32.0 s to fetch 480,000 payments, where those cores could check them in 8.1 s.

The relay had to stay pure, and every verdict had to stay libsodium's.

## What we built

The shell checks ahead, and the relay does not depend on it. A check leaves its verdict in the `RawTx`, and the relay checks whatever has none.
So the simulator runs the same relay, and a mistake in scheduling can cost time but can't let a forgery in.

- Each link's messages wait in order in an [`Inbox`](../src/link/inbox.hpp), which has a limit in bytes. Wallets' submissions and batches wait in queues of the same kind.
- `Relay::would_check` says which bodies are worth a check. Spam and repeats still cost only lookups.
- Copies of a body that wait at the same time share one check. A shim that counted libsodium's calls found exactly 300,000 for a catch-up of 300,000 from eight peers.
- [`WorkerPool`](../src/link/worker_pool.hpp) share their time equally between wallets, outbound links and inbound links, and then between the links of each kind.

No verdict outlasts its message, and a stem shares its check with nothing. So a body that the node holds as a stem takes as long as any other.

## The figures

The machine had 32 virtual cores, and other work kept its load average between 30 and 60. The four cores were not the node's alone, so the figures vary.

**A catch-up.** `bench/node_catch_up.py`: a new home node on four cores, with eight real peers. The bare checks are timed on the same cores, before and after. Every run is shown.

| | payments | seconds | bare checks, s | ratio |
| --- | --- | --- | --- | --- |
| 75cfe4c | 480,000 | 32.0 | 8.1 | 3.95 |
| with workers | 480,000 | 9.0, 8.8, 7.8 | 7.6, 6.7, 6.3 | 1.18, 1.31, 1.23 |
| with workers | 850,000 | 15.0, 14.1, 13.4 | 12.4, 12.0, 11.8 | 1.21, 1.17, 1.13 |
| the first version (9e6622a) | 850,000 | 17.8, 16.0 | 12.2, 11.5 | 1.46, 1.39 |
| with workers, from one peer | 300,000 | 5.9 | 4.0 | 1.45 |

Of the node's CPU, 85% is the check, so a ratio under 1.18 is noise in the yardstick. The event loop takes 8 µs for each payment. Half of that is cache misses in the pool's index.

**30,000 payments a second.** `bench/node_throughput.py`: a public node on four cores with 16 peers, which is pushed each payment twice.

The whole benchmark needs about 12 free cores, which we seldom had. So in some runs a shim skipped the signature check in the nodes that are not measured.

| nodes that checked | load average | relayed a second | the node's loop; other threads, in cores | to the home node, p50 / p99 / max, s | stand-ins that got their share |
| --- | --- | --- | --- | --- | --- |
| **all four** | 22 to 16 | **29,939** | 0.58; 1.91 | 0.09 / 0.25 / 0.34 | 13 of 13 |
| all four | 25 to 53 | 13,942 | 0.26; 0.90 | 19 / 58 / 59 | 0 |
| the measured one | 24 to 22 | 29,926 | 0.57; 1.92 | 0.08 / 0.33 / 0.42 | 13 |
| the measured one | 31 | 29,938 | 0.56; 1.90 | 0.16 / 1.35 / 25 | 0 |
| the measured one | 32 | 29,931 | 0.54; 1.88 | 0.10 / 6.9 / 13 | 0 |
| the measured one | 32 | 27,858 | 0.56; 1.84 | 0.20 / 20 / 21 | 0 |
| the measured one | 39 | 27,634 | 0.45; 1.69 | 0.42 / 42 / 43 | 0 |
| none, for 25 s, with the node frozen for 0.7 s | 26 | 29,835 | 0.45; 0.05 | 0.07 / 0.68 / 0.81 | 13 |

The rate counts the time until the last payment arrived, so a run that keeps up shows a little under 30,000. The node needs 2.5 of its 4 cores, and 172 MiB.
It passed whenever the machine had cores to spare. **It failed every time that other work filled the machine**: see below.

**Batches.** `bench/node_batches.py` got 12,400 acknowledgements a second without workers (a1d45d3), and 39,000 and 45,000 with them.

**Strangers.** In `bench/node_fairness.py`, 100 inbound links send 600 payments each. A wallet's slowest answer meanwhile was 26 ms without workers, and 25 and 14 ms with them.

**A home node at 400 a second.** `bench/node_cost.py --home 8 --senders 2 --rate 400 --seconds 40`, with both programs running at the same time.

| | CPU for each payment | memory | the same for a node with busy wallets |
| --- | --- | --- | --- |
| 75cfe4c | 151 µs | 4.3 MiB | 391 µs, 5.1 MiB |
| now | 98 µs | 3.5 MiB | 376 µs, 4.0 MiB |

The gain in CPU is not from this change. It comes from fewer packets, and from home nodes that no longer relay stems, which weigh heavily in so small a network.
The compact encoding's tables had put memory 0.4 MiB above 75cfe4c. So a home node now keeps 1 MiB of recent bodies, where it kept 2.
A catch-up leaves more behind: 30 MiB with 480,000 payments, against 27.

## What we tried

| option | result |
| --- | --- |
| Hand every job to a worker (make `loop_has_time` false) | At 400 a second a home node took 110 and 112 µs a payment, against 98 and 99. A public node took 233 and 305, against 172 and 211. So the event loop checks a light load itself. |
| Time those checks by the wall clock (9e6622a) | On a busy machine, losing the processor looked like a heavy load. At 400 a second every node started threads, most of them all eight. Checks are now timed in CPU time. |
| Let the loop check whenever the workers are idle (9e6622a) | Under a heavy load they run dry between bursts, and the loop could then give a quarter of its time to checks. Now the workers' checks count as load too. |
| Split each message between threads, and wait for them | Not built. It needs no queues. But the loop's 8 µs would come on top of a quarter of each check, which is a ratio of about 1.55, and wallets would wait meanwhile. |
| Remember good signatures by id | Not built. It would show which stems a node has seen: [node-cost.md](node-cost.md#stems). |
| Check many signatures in one equation | Not built. Libsodium has no such call, and the equation accepts some signatures that it refuses. |

## What limits a node now

The event loop. At 30,000 a second it takes 14 to 19 µs for each payment in the benchmark. Some 8 are for taking it in, and 1 or 2 for each peer that it is pushed to.
The largest parts of a push are the encryption and the compact encoding.

A node that lacks the CPU for over a second does not recover gracefully. We saw two things in starved runs.

- **A peer that is a second behind is sent offers, and requests cost more than pushes.** A requested body cost 6 µs once it had left the 16 MiB of recent bodies. Fourteen peers
  that each wanted everything stayed at 10,000 a second for the rest of the run. A public node now keeps a 32nd of its pool's size in memory, if that is more.
  Writes to inbound links also get the time that their reads leave. We could not measure either change alone on that machine.
- **What the node itself has missed comes as a backlog, which it does not push on.** Its peers must find that by tallies. A home node with no other peer took 15 to 43 s for
  those payments. This is not mended.

## Wrong guesses

- We expected the changes since 75cfe4c to have made a home node dearer, and a first comparison showed no difference at all. The benchmarks were ignoring the program that they were
  given, and ran `build/larkspur` both times (fixed in 578a8e7).
- We expected a fetch from eight peers to check some bodies twice, since a body that waits is not in the pool yet. The count showed none.

# Links and the event loop

A node has one thread for its sockets, its protocol and its API. Nearly all of its work is checking signatures, which
peers hand it in bulk. So the questions were how to share that thread, and how little the shell around the relay can cost.
Under load, those checks have since moved to [other threads](several-cores.md).

All figures are single runs on loopback, on 32 shared cores that other work kept busy (load averages are given).

## Sharing the thread

The shares counted in bytes that this section describes have since been replaced by [measured time](sharing-the-thread.md).

The plain way to use Asio is to handle all that a read brings, and to build an answer whole. One frame holds up
to 400 payments, or 20 ms of signatures, so a hundred busy peers can hold the loop for seconds, while a wallet is promised an answer in one.

Instead, a finished read only queues its link. A *turn* visits the queued links in rotation for 2 ms, ticks the relay,
writes for 2 ms, and yields. Pool pages and streams are pulled 64 entries at a time, in turns of their own.
`bench/node_fairness.py` measures a wallet's wait, here with those limits lifted and in place (load up to 25):

| | no limits | turns |
| --- | --- | --- |
| 100 peers send 600 payments each: p50 / max | 990 / 1,361 ms | 8 / 13 ms |
| the time to take those 60,000 in | 3.3 s | 3.3 s |
| 50 readers fetch pages of 10,000: max | 1,576 ms | 21 ms |
| memory for 20 stuck readers (`test_pool_feed.py`) | 432 MiB | under 10 MiB, the test's limit |

The turns cost no throughput. Three refinements come from reasoning, and were not measured apart:

- A visit takes 4 KiB, where it first took one message. That had given a peer that sends single stems a hundredth of the
  share of one that sends batches.
- A visit that outlasts the turn goes on in the next, so one message is the longest that a wallet waits for a turn ([cluster.md](cluster.md)).
- If the rest of the loop takes longer than 2 ms between turns, the links get as long, up to 50 ms. Otherwise a
  crowd of wallets would starve the peers.

## After a stall

A node that was frozen finds every peer overdue at once, though their keep-alives wait in its sockets. When a
turn comes over 250 ms late, the tick waits 20 ms for the sockets to be polled, and up to 200 ms for reading.

We expected a plain SIGSTOP to show the need. It did not: the process test passes without the rule, since reading comes first
in a turn and the sockets and the timer usually arrive in one `epoll_wait`. The rule is for a turn that was already queued when
the freeze began; `ReadWhatIsWaitingBeforeTickingAfterAStall` sets that up, and fails without it.

## Output

Messages are pulled from the relay into one buffer that all links share, up to 16 KiB, and written with one call.
A link has an output buffer of its own only while the kernel refuses some of a write, and then nothing more is pulled
for it. `TCP_NOTSENT_LOWAT` keeps the kernel from taking megabytes instead, so that a stem can still pass a catch-up.
The 16 KiB is a choice (26 ms of a home node's upload), not a measured best.

## The handshake

Both sides greet at once, so the network's name reaches the dialler even when it is wrong, and the log can say so.
Keys are fresh for every link, so that nothing identifies a home node. The price is that nobody is authenticated, and that one
peer listed under two IP addresses gets two links. A node knows a link to itself because the key that it hears is one that
it has just sent.

## What it costs

Early figures; [node-cost.md](node-cost.md) has later ones. `bench/node_cost.py` and the woven design, with 8 public nodes and 300-byte payments. CPU is for all threads, kernel included,
for each transaction. A bare signature check took 54 to 56 µs in the quieter runs.

| home nodes, tx/s | load | home node | public node | sending node | acknowledgement p50 / p99 |
| --- | --- | --- | --- | --- | --- |
| 8, 3,000 | 10 | 79 µs, 4.7 MiB | 88 µs, 15 MiB | 290 µs | 1.4 / 17 ms |
| 8, 3,000 | 60 | 85 µs, 5.7 MiB | 93 µs, 15 MiB | 232 µs | 32 / 227 ms |
| 113 (120 peers), 1,000 | falling from 177 | 93 µs, 3.2 MiB | 148 µs, 4.8 MiB | 395 µs | 1.5 / 12 ms |
| 113 (120 peers), 3,000 | 251 | 88 µs, 5.4 MiB | 124 µs, 14 MiB | 251 µs | 36 / 306 ms, and 18% refused |

- An idle node has 0.5 MiB of anonymous memory, and 0.9 MiB with 120 peers. The runs last 8 to 10 s, so they say nothing about a pool of 20 minutes.
- A home node's loop made 1,253 system calls in 3 s at 3,000 tx/s. A fifth were reads that found nothing, which Asio tries
  before it waits. An epoll loop of our own would save those, but at 0.03 calls a transaction there is nothing to win.
- In the sending node's profile the largest named entries are the kernel's thread switches and disk submissions: a fast disk makes group commits small.
- The last row needs about 30 cores and did not have them. An earlier try at it was refused with `queue-full` too, probably because the sender's
  starved first hop stopped reading. It has to be repeated on a quiet machine before it says anything about the target of twice a signature check.

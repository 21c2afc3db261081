# HTTP has a thread of its own

## The problem

Wallets that post one payment at a time filled the deciding thread at about 10,000 a second. The target is 30,000, which leaves it 33 µs for each.
At 8,000 a second it spent 56 to 77 µs, and `perf` put 30% of that in the kernel, on sockets and on waking a worker for each signature.

Unless it says otherwise, each figure here is from `larkspur-lab capacity wallets --one-at-a-time`, with both nodes and the load on four cores of a busy machine. So times are rough.

## The options

| option | why, or why not |
| --- | --- |
| Keep the sockets on the loop, and give reads and writes to [the workers](worker-pool.md) | It uses any number of cores, and none under a light load. But the loop still handles an event for each request, and a connection could be closed in the middle of a job. Not built. |
| Several servers on one port | Each limit on connections would have to be shared between threads. Not built. |
| Move the server to a thread only under load | Every pending read and write would have to move too. Not built, once the last row proved cheap enough for a small node. |
| **One more event loop, always** | Chosen. The server's state has one owner, and handlers still run on the deciding thread, so none needs a lock. |

[`Api::prepare`](../src/node/api/api.hpp) does on the new thread all that needs no state: access, routing, JSON, hex and ids. A [`Mailbox`](../src/node/http/mailbox.hpp) carries the rest over.
With more than 16 requests under way it crosses once a millisecond. The single posts of one turn share a job for the signature workers, and one update of the links.

## What each change gains

| change | before | after |
| --- | --- | --- |
| The thread, with grouped checks and quick hex: µs on the deciding thread, in three alternate runs at 8,000 a second | 59, 72, 76 | 39, 43, 44 |
| The same runs: µs on all threads | 130, 160, 166 | 150, 166, 178 |
| Reading hex without branches, ns a byte. Boost's `unhex` takes 12.5 | 5.5 | 0.5 |
| Writing it | 2.3 | 0.3 |

So the thread moves work, and adds a little. At 400 posts a second a node takes 548 to 617 µs for each on all threads, in six runs, where `916b2b2d` takes 523 to 611.
Without the signature lanes it takes 594 to 633. An idle node has 624 KiB of private memory, and had 604.

On a quiet but slower EPYC with no lanes, `daa7c4c9` was offered 30,000 single posts a second, three times. It carried 27,400 to 27,600, at 35 to 39 µs, and told the rest `queue-full`.
That was before the pool's index and the records were prefetched.

## The floor

The new thread takes about 21 µs for a request at 20,000 a second, so it is full near 47,000. In an earlier profile half of its time was the kernel's, which on loopback also delivers each answer to the wallet.
Past that rate, wallets must send batches or use a second node. What is left on the deciding thread is [the record](busy-records.md), the policy and the stem.

## What failed

- **Refusing strangers on the deciding thread.** While such a request crossed, its connection counted as being worked on. So a flood could have pushed out a wallet's idle connection. Reading the code showed that. An answer that needs no state now never crosses.
- **One read of 64 KiB in each turn.** Among 2,000 busy connections a turn is long, and a block of 9 MB needs 140 of them. The slowest block took 2 s. A large body now gets 32 reads in a turn, and an answer is offered whole. That gain was lost in the machine's noise.
- **Parsing a block as a stream.** Not needed. A block of 200,000 ids and 280,000 accounts takes 150 ms on a thread of its own, and 2.6 times its 43 MiB in memory.
- **A lasting thread for the outbox's second copy**, in place of a new one for each sync. At 400 a second it gave 576 to 628 µs, against 548 to 602.
- **Tuning `malloc`**, which takes a fifth of the new thread. With no fast bins the deciding thread took 36.3 µs against 36.5. With a far larger cache for each thread it took 33.7, and with huge pages 32.0. Those cost a quarter and three fifths more memory. Each ran once.

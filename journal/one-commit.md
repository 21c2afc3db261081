# A step and its events are one commit

## The problem

Accounts, blocks and spends were on RocksDB. Sales, watches and events had a keyed log of their own, which heard of a step some time after its commit.
A start had to work out how the two related. It compared counts of steps and marks of blocks, read the blocks' bodies again, and at times audited every `confirmed`.
Where it could not tell, it gave shops a gap. So a crash inside a fork, or a copy of a running node, gave a needless one (W45 of [the wrong answers](wrong-answers.md)).

## The options

| option | for | against |
| --- | --- | --- |
| Keep the log, and compare better | It was there, and a reset of the ledger kept the events. | Each cure so far had added a count or a mark. |
| The event loop works out a step's events, and the writer commits them | One thread knows the sales. | A fork reads old sales from the disk, and a block of 10,000 sales holds up the loop. |
| The ledger commits first, and the events follow from a note | It is one mechanism for steps and snapshots. | Two syncs for a step, and a start that must finish the work. |
| **The writer owns the sales, and rides on the step's batch** | Nothing to compare at a start, and no work on the loop. | What the pool has to say waits while a step is committed. Damage to the ledger costs the events too. |

Only the last was built. The others were weighed, and have no numbers.

## Details that took a choice

- **A snapshot is the exception.** It may bring 24 million sales, which no batch can hold. Its commit has the gap and a note. The same job then reads its blocks back, and commits their events in pieces. Nothing shows until the last.
  Each verdict is computed from the committed spends, so a start can simply begin again. The cost is a read for each sale that the node already had.
- **A row holds many events,** up to 8 KiB of one stream. A row for each would have tripled the rows of a busy step.
- **Open and closed sales have a table each.** A start then reads only the open ones. Each closed sale is in one list under its block's height, by which a fork finds it and age deletes it.
- **A step walks the open sales once,** and looks each up among its own spends. That replaced two indexes.
- **The loop speaks only between steps.** So its word on an account is the writer's too, and a new sale costs no read.
- **A gap is still written once.** A stream that has missed some writes one row for them all. Sorted keys made the signposts needless.
- **The keys' second copy is written after the commit.** Written before, a copy that is ahead could mean a crash or a loss, and the node would have to guess.
  An empty file stands beside it. So damage to one file is mended, and an operator who removes both is obeyed.

## Wrong guesses

- We first let a step overtake whatever the loop had yet to send. A rival that came a few milliseconds before its block then gave `replaced` with no `conflict`. Now those turns go first, and the step waits for them for 200 ms at most.
- We opened the tables after the pool, as before. But the pool's recovery must know the followed keys. So the tables open first, and if they find no room the pool makes some.
- The store's model found that a start lost a sale which the ledger put back into the pool, before the streams had been shown to the loop.

## A sale with no sender

`3fb37f5` kept a sale's sender and nonce only in its `seen` event and its pool entry. Once both have gone, its folder has the id, the payee and the expiry (W22).

Blocks now bring their transactions, and that does not help. Take two payments of different payers, with the same payee and expiry. The folders that they leave differ only in the id, which is a hash of the lost bytes.
A block now spends the first payer's nonce on something else. That replaces the first payment and not the second. The block has none of the sale's other bytes: its amount, fee, memo and signature.
So to tell the two folders apart is to find a hash's preimage. No peer can help, since none keeps an expired payment. Any node gives both the same answer, and `replaced` or `expired` is wrong for one.

So the node says `unknown`. A block that brings the sale itself confirms it, and gives it its sender back.

## What it costs

`bench/busy_watch.py`, through HTTP, against the commit before. Half of the payments are sales, and a reader asks for pages throughout. Every sale had `seen` and `confirmed` once, and no payment was late or refused.
Two nodes and the script shared three cores of a machine with a load of over 100, so all times are long. The large case ran twice for each, alternately, for 20 s. The small one ran once, for 10 s.

| | a million keys, 10,000 a second: before | after | 1,000 keys, 200 a second: before | after |
| --- | --- | --- | --- | --- |
| The median step, s | 1.38, 1.31 | 1.16, 1.14 | 0.06 | 0.06 |
| The event loop, µs for a payment | 52, 51 | 27, 26 | 174 | 180 |
| Other threads, with the adding of keys | 51, 50 | **118, 110** | 329 | **568** |
| The median page, ms | 58, 60 | 59, 58 | 2 | **5** |
| Memory at the end, MiB | 249, 246 | 230, 239 | 33 | 32 |
| Adding the keys, s | 5.2, 5.0 | **14.2, 11.2** | | |
| An answer after a kill, s | 3.0, 3.2 | **5.7, 6.3** | 0.8 | 0.8 |

A third run, with that day's changes to the ledger too, gave 1.20 s for a step, 28 and 117 µs, 94 ms for a page, 226 MiB, 10.3 s for the keys and 4.4 s after a kill.

So the loop does half the work, and the node in all does about a third more. RocksDB takes a row for each key and two or three for each sale, where the log only appended.
Nobody has run it for long enough to see the oldest sales deleted at that rate.

src/store/events did not shrink, and has 2,760 lines where it had 1,970. It has the sales' rows and verdicts now, which were in src/store/records, and a side for each of two threads.

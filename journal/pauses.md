# No long pause for a block or an expiry

## The problem

A node answers wallets on the thread that also keeps the pool. With a full pool, a block or a new minute held that thread for seconds.
Blocks were already taken in pieces of 1,024 ids and accounts. But a piece's cost follows the payers' spends, and not its own length.

`bench/full_pool.py` fills a real node with 1.3 million payments, which is as far as wallets may fill the default pool. Wallets then send it 100 payments a
second while things happen to it. The table gives their waits in ms, as p99 / worst. "Before" is `a1d45d3`. Each pair is one run, on a disk and 32 cores that
other work shared, at load averages of 30 to 75.

| | a payer for each payment: before | after | 1,300 payers of 1,000 each: before | after |
| --- | --- | --- | --- | --- |
| a newcomer fetches the pool | 14 / 30 | 14 / 30 | 54 / 146 | 22 / 62, and once **252 / 319** † |
| the first blocks, on an open ledger | 7,272 / 7,419 | 18 / 41 | 5,091 / 5,161 | 5 / 8 |
| the first shop follows a key | 3,758 / 3,836 | 46 / 57 | 505 / 565 | 48 / 74 |
| a block of 350,000 ids (650,000 on the right) | 121 / 221 | 19 / 54 | 212 / 270 | 27 / 41 |
| its reorganisation | 335 / 411 | 10 / 12 | 1,707 / 1,969, for 204 s | 16 / 24, for 5 s |
| a spike's minute expires (180,000) | 751 / 960 | 13 / 21 | 2,210 / 2,450 | 17 / 47 |
| the clock leaps by 70 minutes | 5,219 / 5,264 | 28 / 37 | 502 / 547 | 8 / 22 |
| the whole pool expires | 1,731 / 1,806 | 18 / 28 | 991 / 1,063 | 16 / 27 |
| the log is rewritten, to drop what is set aside | 228 / 299 and 427 / 496 ‡ | 88 / 125 and 34 / 41 | | |

† Another copy of the benchmark was copying and syncing 800 MB at that time. We take that for the cause, but did not prove it.
‡ At `361ab66`, which had all the other changes.

## What was built

**The effect is immediate, and the work comes later.** That is the one idea, and it is used twice.

- *Expiry.* An entry is present only if its expiry is later than a mark, and totals are kept for each minute. So moving the mark removes a million entries
  for every reader at once. A sweep then takes them out of the tables, 8,192 at a time. See [pool_index.hpp](../src/store/pool/pool_index.hpp).
- *Reviews.* A block, a rollback or a new minute only queues the payers that it concerns. The relay's `tick` works the queue off, by a budget that counts spends.
  A payer that waits is judged as it was before, as at a node that has yet to hear of the block. [account_policy.hpp](../src/chain/account_policy.hpp) has the three exceptions.
  Reading the pool for a first block, and finding what a dropped block had replaced, are steps of the same loop.

**Halfway through a block, only old cover is shown.** Between two steps the node is in a state that the chain never had. [`Watch`](../src/watch/watch.hpp) then shows a payment as
covered only if its cover began before the first step and has had no break. That was true of the ledger before the block, which a node may lag by 5 s. Shops' events wait for the last step.
So does the block's `204`, and `watching` begins only with that.

**Crashes need nothing new.** A block is still synced whole before any of it shows, and a restart reviews every payer. A dropped entry that is still on disk comes back as set aside.

**Large tables grow a shard at a time** ([sharded_map.hpp](../src/tx/sharded_map.hpp)): payers, accounts, and confirmed ids that the pool lacks. A small table has one shard, so simulated nodes pay nothing for it.

## Options that were not built

| option | why not |
| --- | --- |
| Apply a block on another thread | The policy and the pool are pure and have one writer. It would need a copy of both, or a lock that wallets would wait for. |
| Only make the pieces smaller | One account can stand for 3,216 spends, and expiry has no pieces. Pieces did shrink to 256 items, but only because an item may need a body read from disk. |
| Expire a few entries at a time | Tallies, `count` and shops would see a minute that is half gone. |
| Stop `watching` during a block | At 400 tx/s every block has several pieces, so no payment would stay covered for 10 s. |

## Wrong guesses

- We first reviewed a little after every piece. The pieces of a rollback name the same payers again and again, so a reorganisation of 650,000 ids took 23 s. Reviews now begin with the last piece, and it takes 5.
- We expected the rewrite to be harmless, since another thread writes it. But the node first read the whole segment, 13,000 bodies, in one go.
- We expected a catch-up to hold up wallets. It did not: [its steps were already short](sharing-the-thread.md). Its cost is the subject of [digests.md](digests.md).

## What is left

- A clock that is put back within ten minutes of a start brings back what had been set aside, in one step. With a full pool that takes seconds, as a restart does.
- A block that takes over 5 s ends `watching` until it is done. With a full pool, that is one of several hundred thousand ids.
- Each new minute makes one pass over the payments of the keys that shops follow, and one over the senders that have had payments dropped. Neither was measured with a million of them.

# The ledger in the node

[reorganisations.md](reorganisations.md) has since changed the records, and moved the outbox's shelf into the relay.

## The problem

What the chain has settled must never come back: not after power loss, not if the block lists no accounts, and not if
the node had never seen the id. The relay asks the ledger about every transaction, so it must answer from memory. At
400 tx/s, 70 minutes of confirmed ids are 1.7 million, or 27 MB as bare fingerprints, and a home node has 32 MiB. And a
block may be 180,000 ids, on a node with one thread that owes every wallet an answer within a second.

## What was built

**Fates are kept by id, in the ledger's files, and not in the pool's log.** A record is 21 bytes: fingerprint, expiry, fate.
At start-up each is looked up in the pool's index, with no body read. Memory keeps only the *strays*, confirmed ids that the
pool does not have, and a node that keeps up has next to none. The files are generations of five minutes, deleted whole
after 80. The alternatives were reasoned about, and not built:

- *By position, in the pool's log.* A block may confirm an entry that is not synced yet, or not there at all, and after a
  crash its position is another's. So ids would need a file anyway.
- *Nothing but the blocks, with the relay working fates out again.* That reads every body at each start. And it is wrong: if a
  confirmed spend expires before its rival and no account was listed, nothing says that the rival is replaced. So replacements
  are recorded too, and a block's `204` waits for them.

**Two syncs a block, on a thread of their own**: the ids, and then the height with the accounts. A crash between them
leaves ids confirmed early, which is true. In the other order, confirmed payments would show as replaced.

**A block is taken 1,024 items at a time**, ids before accounts, and parsed off the event loop. Whole, a large one would
hold the loop for most of the second measured below.

**A payment that is settled in its stem is shelved in the outbox** until it expires. It never reaches this node's pool,
and its wallet must not get a `404`. One record in the file that holds the payment leaves no moment at which a crash finds it in neither place.

**An expired id keeps its fate**, in two bits of the ring of expired ids. Otherwise a confirmed payment would turn into
`expired`, and its wallet would pay again.

**An alert is the second spend's own entry.** It has a `seq` already, so streams resume as before and nothing more is stored.
One more byte in the index holds the payee tag of an entry's earlier rival, so a shop's filter still skips others'
entries, double spends included, without a lookup. Only with three spends of a nonce must every shop read the third.

**`chain.token` and `api.token` each open only their own doors.** A request has one `Authorization` header, so off loopback a block
can't bear both; and a shop's token must not mint balances. The token is checked once the headers are in, so only its bearer
can make the node buffer more than 16 KiB.

## Figures

One run each, on a shared 32-core machine at a load average of about 65, so the times are upper bounds.

`bench/big_block.py` (since replaced by [full_pool.py](../bench/full_pool.py)): a real node with 180,000 unsettled payments gets one block of 23 MB that confirms them all and lists 101,800 accounts.

| | |
| --- | --- |
| the block is answered in | 1.11 s |
| the longest acknowledgement meanwhile, of 73, measured in Python | 0.17 s |
| private memory: before; after; after a restart | 40; 61; 22 MiB |
| that restart, after `kill -9` | 0.29 s |

`build/bench/store_bench`, the store without a relay:

| | |
| --- | --- |
| a restart with a million entries: none settled; all settled, and 100,000 accounts | 2.24 s; 2.34 s |
| the longest call into the store during a block of 180,000 ids and 100,000 accounts | 35 ms |
| 400 tx/s that last 20 minutes, a block every 10 s, 100,000 accounts: private memory after each of four hours | 35.7, 35.7, 35.7, 35.7 MiB |
| the ledger's files at those times | 38, 48, 46, 49 MiB |
| the same pool with no blocks | 28.4 MiB |

## What it costs

- Accounts are all in memory, and never forgotten. 100,000 of them take a home node past its 32 MiB. A chain with many millions needs a table on disk.
- A node that hears of blocks and has no peers keeps every id as a stray. Beyond two million it lets the oldest generation go.
- The allocator keeps much of what a huge block needed.
- A snapshot that leaves out a recently confirmed id makes that payment `replaced`.

## The tests can fail

`LedgerCrash` cuts the power at each disk operation of six blocks, which include a rewrite of the accounts and the deletion of generations.
Each of these was planted in turn.

| planted | caught by |
| --- | --- |
| later fates of a generation are written and not synced | `PoolModel` |
| every other block's accounts are not synced | `LedgerCrash`, `PoolModel` |
| the height goes to disk before the ids | `LedgerCrash` |
| replacements are not recorded | those two, and `AReplacedEntryStaysSoAfterItsRivalHasExpired...` |
| the payee filter ignores a rival's tag | `PoolModel` |

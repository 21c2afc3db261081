# Reorganisations

## The problem

The node treated every block as final. A different block at a known height got `204` and was ignored. So after a reorganisation a shop
went on seeing `confirmed` for a payment that the chain no longer had, and the payer's balance stayed wrong.

Three things have to go back together: the accounts, the fates of the pool's entries, and the relaying of those entries. A crash must not separate them.

## On disk

Each block has one record, with its hash, the ids that it newly confirmed, and its accounts as they were before it. Replacements follow in
records marked with the same height. The ledger's head says which height counts, and **any record above it is void**. A block is its record
and then the head. A rollback is the head and then a rewrite of one file without the void records. A start does that rewrite if a crash
came in between. So one synced write moves the accounts and the fates together, in either direction.

The alternatives were reasoned about, and not built:

- *Undo data in memory.* At 400 tx/s, 80 minutes are 1.9 million ids and up to twice as many accounts, or 250 MB. A home node has 32 MiB.
  Memory now holds 104 bytes a block, and the ledger's thread reads the rest when it is needed.
- *Appending "open again" records.* That needs no rewrite. But a crash between those records and the head leaves them disagreeing, in one
  direction or the other, and a chain that flips back and forth grows the files.
- *Numbering blocks, and keeping dropped ones.* A return to an old branch would need no reposting. But a start would need two passes,
  and "a known block changes nothing" would have an exception. The chain has those blocks, so it posts them again.
- *A reset over the API, for a reorganisation that is too deep.* Removing the `ledger-*` files was already the remedy for a damaged ledger.
  One remedy is easier to document and to test.

The old order of writes had a flaw that mattered only now. A crash between a block's ids and its head left the ids confirmed, which
[ledger-store.md](ledger-store.md) calls "early, which is true". It is not true if that block is then dropped.

## In the relay

Catch-up already compares the open entries of two pools, so no message was added. After a rollback a node forgets what it declined, catches
up with every peer, and nudges every peer to do the same. Both directions are needed, because either end of a link may hear of the
reorganisation last. The entry keeps its place in the pool's log, so it can't be delivered twice.

Replaced entries are found by a pass over the pool's index. An index by payer would cost memory at all times, and a cheat can make
replaced entries cheaply.

An own payment whose nonce was spent used to leave the relay for a shelf in the outbox, from which nothing came back. The relay now keeps
it until it expires. That also works in the simulator, and the outbox's shelf is gone.

## Figures

`bench/big_block.py` (since replaced: [pauses.md](pauses.md)) confirms 180,000 payments of 1,800 payers in one block, with 101,800 accounts, restarts the node, and then drops that
block. Three runs on a shared 32-core machine, at a load average of about 23:

| | answered in | a wallet's longest wait meanwhile | private memory |
| --- | --- | --- | --- |
| taking the block | 1.0 to 1.3 s | 0.04 to 0.06 s | 40 to 46 MiB |
| dropping it | 3.6 to 5.2 s | 0.19 to 0.27 s | 14 to 29 MiB |

A wallet at first waited 0.99 s during the rollback. Every wake from the store queued a poll, and every poll that took a piece queued the
next, so polls multiplied. Now one waits at a time, and the wait while taking the block fell from 0.13 s too. That guess was not the whole
cause: one later run still had a wait of 1.09 s, and four did not. It is unexplained.

## What is left

- Each piece of a rollback reviews all the spends of the payers that it names. So a wallet's wait grows during the rollback, from 0.03 s to
  0.2 s above. Millions of reopened payments from a few thousand payers could take it past a second.
- Reopened entries may take the pool over its size until the new branch confirms them. Their bytes were on disk all along.
- At most 16,384 own payments with spent nonces were kept. [Now all are](bugs/shelf-gave-up-payments.md).
- A chain that lists no accounts leaves only the confirmed spend to say that its rival is replaced. Once that spend has expired,
  an own payment that it replaced is sent again.

## How it is checked

`tests/store/reorganisation_test.cpp` runs the real relay, pool and ledger against a naive chain, through 720 lives on a disk that fails
and loses power at random. Nine rules were then removed one at a time. Two removals failed no test, and each now has one: a replacement
recorded during a rollback, and a reopened entry that is older than every open one in its minute.

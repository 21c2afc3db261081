# A node relied on accounts that show no spends

**Found by.** An outside check of an embedder's program at `54622ff0`, which was built by the guide.

**How it showed.**

- An incomplete snapshot skipped the block of a transaction. The lookup and the shop's events then said `expired`, with no `unknown`, even if the node had called it `confirmed` before a reset.
- With the guide's `QuotaPolicy`, a confirmed note's rival was taken and relayed after 100 MB of other traffic.

**Cause.** [The proof of an expiry](expired-without-proof.md) and [cold entries](../cold-entries.md) both rely on the account to show a spent nonce. `Chain::is_spent` says no by default, and the guide did not name it. A node that checks no accounts also took a reset ledger for one that never had a block.

**Fix.** `Chain::accounts_show_spends` says whether that no is a proof. If it is not:

- An incomplete snapshot may hide every transaction that a block of its time could have taken. The records of those are *unjudged*, so they are still relayed, and their outcome is `unknown` from their expiry on. That outlasts the snapshot. Only a confirmed rival replaces one, even if the policy would do so by its accounts.
- No entry goes cold.

By default it asks `is_spent` about the lowest key under the highest account. So a program that already counts sequence numbers needs no change, as it would with a new trait.
Doubting only the records that were open at the snapshot would miss a wallet's later repeat of a paid transaction, as at a wiped node.

A node that needs no ledger leaves the empty file `had-blocks` with its first block, or at a start that finds an earlier release's blocks, which an outside check of this fix added. After a reset it then lacks a ledger like any other, on `--ledger open` too.

**Cost.** On such a chain, whatever expires unconfirmed within 70 minutes of an incomplete snapshot is `unknown`, and so are the expired records that the node still has. That includes a new node's first snapshot, unless its `since` is 0. A program that checks such accounts needs as much memory for confirmed entries as one that checks none.

**Test.** Four tests of tests/process/test_another_chain.py, from `test_a_note_that_skipped_blocks_may_hide…` on, and `Snapshots.ALedgerOfAnEarlierReleaseIsMissedAfterAReset…`.
Two tests of `OneSale` had expected `expired` between a reset and the snapshot, against the manual. They now demand `unknown` there, and `expired` after it.

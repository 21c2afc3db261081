# A snapshot from zeros got `409` at any node that had run for 80 minutes

**Found by.** An outside check of the operator's remedies at `54622ff0`, by reading. A second one noted that the manual had been weakened to fit.

**How it showed.** The promise is that zeros as a snapshot's `parent` start the ledger anew. Once the node had deleted its first block, the chain got `409 unknown-parent`, whose text advised zeros. Only an operator could go on.

**Cause.** Such a snapshot was a rollback to height 0, and a rollback restored the accounts from the records of the dropped blocks.

**Fix.** A rollback to height 0 needs no records for that. It empties the file of the accounts, and takes back every settlement that the node still has a record or a note of.
A shop may still believe an older `confirmed`, so it gets the gap `ledger-reset`. That is synced *before* the rollback. After it, the disk is as after any fork, and no start could tell that a gap is owed.

Two other ways were weighed. Restarting the store within the process would use the operator's path, but cut every link and answer the chain `503`. Logging the gap after the rollback would show readers an empty ledger until it was synced.

**Cost.** One more sync for such a snapshot. A crash in it gives the gap twice. The rollback holds the ids of all kept blocks in memory, as any fork of that depth does.

**Test.** `test_a_snapshot_from_zeros_replaces_a_ledger_of_any_age`, `Branches.ASnapshotFromZerosIsNotLaidOver…`, and the store's model from seed 500,000,000 on.

## Left open

A snapshot from zeros that is lower than every kept block still gets `409`. It may be a repeat of the one that the ledger began with, which must change nothing. Or it may be the last of parts that have been deleted for their age.
A cure would have to keep the checksums of both for good. None was built: a chain can post a snapshot of its newest block, unless it has become shorter by over 100 blocks and 80 minutes.
`test_a_snapshot_from_zeros_replaces_a_ledger_whose…` is expected to fail.

# A snapshot from zeros with no hash was laid over the old ledger

**Found by.** An outside check of the operator's remedies at `54622ff0`.

**How it showed.** A chain without hashes mended a wrong ledger as the manual says, and got `204`. An account that the snapshot left out kept its balance, and its payment was covered for over 10 s. A sale that it did not list stayed `confirmed`.

**Cause.** Only a snapshot with a `hash` counted as built on nothing. Any other had an unknown parent, which may follow a block that has no hash. One with a hash could be laid over such a block too, if the ledger was too deep to undo.

**Fix.** One rule places every snapshot from zeros. It is a repeat, or it replaces the ledger, or it gets the `409` of any reorganisation that is too deep. Without hashes there is one branch, so after a lower snapshot the node is behind until the next block.

An outside check of this fix found that a repeat in another split, with no numbers, passed for a correction and dropped the later blocks. With a hash it had always done so, since only last parts were compared. The totals now are.

**Cost.** A chain without hashes may have given zeros with each snapshot, which no release's manual asked for. It must leave `parent` out unless it means to replace the ledger.

**Test.** `Branches.WithoutHashesASnapshotFromZerosReplacesTheLedger…` and `Branches.ASnapshotFromZerosIsNotLaidOver…`.
`Snapshots.OneFromZerosIsARepeatHoweverItIsSplitAnew…` has the splits.

The same check found three more by reading: [zeros on an old ledger](zeros-on-an-old-ledger.md), [a stale list of epochs](stale-epochs.md), and [parts that fill a short disk](parts-that-held-up-a-node.md).

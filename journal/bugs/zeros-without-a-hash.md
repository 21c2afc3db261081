# A snapshot from zeros with no hash was laid over the old ledger

**Found by.** An outside check of the operator's remedies at `54622ff0`.

**How it showed.** A chain without hashes mended a wrong ledger as the manual says, and got `204`. An account that the snapshot left out kept its balance, and its payment was covered for over 10 s. A sale that it did not list stayed `confirmed`.

**Cause.** Only a snapshot with a `hash` counted as built on nothing. Any other had an unknown parent, which may follow a block that has no hash. One with a hash could be laid over such a block too, if the ledger was too deep to undo.

**Fix.** One rule places every snapshot from zeros. It is a repeat, or it replaces the ledger, or it gets the `409` of any reorganisation that is too deep. Without hashes there is one branch, so after a lower snapshot the node is behind until the next block.

An outside check of this fix found that a repeat in another split, with no numbers, passed for a correction and dropped the later blocks. With a hash it had always done so, since only last parts were compared. The totals now are.

**Cost.** A chain without hashes may have given zeros with each snapshot, which no release's manual asked for. It must leave `parent` out unless it means to replace the ledger.

**Test.** `Branches.WithoutHashesASnapshotFromZerosReplacesTheLedger…` and `Branches.ASnapshotFromZerosIsNotLaidOver…`.
`Snapshots.OneFromZerosIsARepeatHoweverItIsSplitAnew…` has the splits.

## Left open

The same check found these by reading. There was no time to try a cure.

- **Zeros get `409` once the ledger has dropped its first block.** The operator must then reset it. `test_a_snapshot_from_zeros_replaces_a_ledger_of_any_age` is expected to fail.
  A cure needs a reset in a running node. Undoing the kept blocks and clearing the unlisted accounts would leave older false confirmations, and can't go below the oldest kept height.
- **Parts of abandoned snapshots go only when a block is taken.** On a short disk they can keep every block out. Numbered ones could go to make room, since their loss is noticed. Others can't.
- **A failed write of `epochs` is not tried again.** If that start had a new pool, the next one knows nothing of the change.

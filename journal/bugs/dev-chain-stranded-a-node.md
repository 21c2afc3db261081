# The dev chain gave no block to a node that was away for over 70 minutes

**Found by.** An outside check of the clients and connectors at `54622ff0`.

**How it showed.** A node of `larkspur-lab dev` was paused for 75 minutes. 16 minutes after its return it was at block 3 of 2,757. The demo has the same chain.

**Cause.** The chain keeps 70 minutes of blocks, and then sends a snapshot. That named no parent, which nodes [had begun to refuse](snapshot-on-an-unknown-parent.md). The test's make-believe node still went by the old rule.

**Fix.** The next snapshot names the block that the node's `409` gave. The last block that had its `204` would not do: a later one may have been taken with no answer, and would be dropped. Zeros would not either, since an old ledger can't be undone that far.

**Cost.** One refused snapshot for each such absence.

**Test.** `LiveChainTest.ANodeThatKeptItsLedgerThroughALongAbsenceGetsASnapshotOnItsNewestBlock`.

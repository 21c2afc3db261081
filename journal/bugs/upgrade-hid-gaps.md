# After an upgrade from `3fb37f5`, two kinds of gap could be left out

**Found by.** An outside check of the operator's procedures at `a106f72f`.

**How it showed.** An incomplete snapshot at or below the height of the upgrade gave no `skipped-blocks`. A ledger that was removed before the upgrade gave no `ledger-reset`, unless a sale had been settled.

**Cause.** Format 1 has no notes, so the upgrade makes them up. It gave its block the mark 0, which is also the mark of a dropped block. And it took only a settled sale for a sign that there had been a ledger.

**Fix.** A mark of 0 matches nothing, which also mends folders that were upgraded already. Any event that only a block can cause shows that there was a ledger.

**Cost.** None.

**Test.** `test_an_incomplete_snapshot_on_a_fork_from_before_the_upgrade_is_a_gap`, and `LargeOldFolder.AnyEventThatABlockCausedShowsThatThereWasALedger`.

# A snapshot hid sales with no gap

**Found by.** Already known at `3fb37f5`.

**How it showed.** A node was away for hours and then took a snapshot. Its shops never heard of the sales that the skipped blocks had confirmed.

**Cause.** A snapshot lists only the ids of the last 70 minutes, and the node did not look at how long it had been without a block.

**Fix.** A snapshot that skips heights more than 65 minutes after the node's last block gives every shop the new gap `skipped-blocks`. Blocks carry no time, so the node goes by when it took them.

**Test.** `OneSale.ASnapshotAfterALongAbsenceIsAGapAndDoesNotReplaceIt`, in `tests/store/shop_events_test.cpp`.

**More of the kind.** There was no gap if some old blocks came before the snapshot, or if the ledger had been empty for hours, as after a reset. The log of events now notes when the chain last said that the ledger was current, which costs one small record a minute. A snapshot more than 65 minutes after that is a gap too. The tests are `OneSale.ASnapshotAfterALongAbsenceIsAGapThoughSomeOldBlocksCameFirst` and `OneSale.ASnapshotLongAfterAResetIsAGapOfItsOwn`.

Two cases outlasted this fix: [an old block that passed for the newest](old-block-hid-a-gap.md), and [a snapshot that leaves out an id](snapshot-left-out-an-id.md).

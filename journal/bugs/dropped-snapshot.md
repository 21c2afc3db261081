# Dropping a snapshot unconfirmed a sale of an earlier block

**Found by.** The review of `3fb37f5`.

**How it showed.** A block confirmed a sale, which then passed its expiry. A snapshot listed it again, as it must. When the chain dropped the snapshot, the shop was told `unsettled` and `expired`, though the first block stood.

**Cause.** The ledger leaves repeats out of a block's record, but it knows them only from memory. An expired payment is no longer there.

**Fix.** If a dropped block names a payment that the pool never held, the rollback reads the blocks that stay, and leaves confirmed whatever they name too. That reads up to 80 minutes of blocks on the ledger's own thread. It is about 70 MB at 400 payments a second. Other rollbacks cost what they did. No format changed.

**Test.** `OneSale.ItStaysConfirmedWhenASnapshotThatListedItAgainIsDropped`, in `tests/store/shop_events_test.cpp`.

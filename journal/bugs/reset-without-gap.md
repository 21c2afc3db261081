# A reset of the ledger gave no gap

**Found by.** The review of `3fb37f5`.

**How it showed.** A reset erased the record of a sale that the node had yet to fetch. The shop had no other confirmed sale, and was told nothing. A crash soon after the snapshot could lose the gap too.

**Cause.** The node noticed a reset only by a remembered confirmation beside an empty ledger.

**Fix.** The log of events now notes that the ledger has had a block. An empty ledger is then a reset. The gap is synced before the node starts to serve, which costs one sync.

**Test.** `OneSale.AResetOfTheLedgerIsOneGapThoughNothingWasConfirmed` and `OneSale.AResetOfTheLedgerUnsettlesItIfItIsRecentThoughACrashFollowsTheSnapshot`, in `tests/store/shop_events_test.cpp`.

# A reset of the ledger called old sales expired

**Found by.** The review of `3fb37f5`.

**How it showed.** After a reset, a small shop was told that a sale of a month ago was `unsettled` and then `expired`.

**Cause.** A reset took back every confirmation that the node still remembered, and a quiet shop's node remembers them for months. A snapshot lists only the last 70 minutes.

**Fix.** Only confirmations of the last hour are taken back. Older ones are marked, and nothing more is said of them. The gap `ledger-reset` tells the shop that the node can't vouch for those.

**Test.** `OneSale.AResetOfTheLedgerLeavesItConfirmedIfItIsTooOldForASnapshot`, in `tests/store/shop_events_test.cpp`.

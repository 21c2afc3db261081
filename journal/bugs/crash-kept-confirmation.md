# After a crash, a dropped sale stayed confirmed

**Found by.** Already known at `3fb37f5`. The review of `3fb37f5` reproduced it.

**How it showed.** A block confirmed a sale, which then passed its expiry. The chain dropped that block with a snapshot 100 heights ahead, and the node was killed before it had logged the event. The shop's last word on the sale stayed `confirmed`.

**Cause.** A restart looked for hidden rollbacks only among the newest 50 heights. The margin was there because a reorganisation can move a payment to another block with no event, which left the logged height wrong.

**Fix.** Such a move is now logged in a record that no shop sees, so the height is right. A restart then doubts every confirmation at a height that the ledger still has. The `events-*` files have a new kind of record.

**Test.** `OneSale.ARollbackThatACrashHidIsReportedHoweverFarAheadTheNewBranchIs`, in `tests/store/shop_events_test.cpp`. The test after it guards the move.

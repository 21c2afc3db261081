# A sale that the pool had lost stayed covered

**Found by.** A tester of the operator's tools, on real nodes.

**How it showed.** A pool was repaired or removed, and a block then confirmed a rival of a covered sale. The stream's last word stayed `covered`, until the sale expired.

**Cause.** A start compared only those sales that the pool or the ledger named.

**Fix.** It also compares every unsettled sale, and so gives `uncovered`. It costs one lookup for each.

At first, `replaced` followed only after the sale's expiry, unless peers brought it back. Now a sale that the pool lacks follows its sender's account. That costs one lookup a minute for each unsettled sale.

**Test.** `ShopEvents.TakeBackCoveredWhenThePoolHasLostTheSale` and `OneSale.ItFollowsItsAccountThoughThePoolHasLostIt`.

# A retry paid an order that had been cancelled

**Found by.** A comparison of the three wallets' code at `a106f72f`.

**How it showed.** `pay` failed, `cancel` succeeded, and the clients' retry paid with a new nonce. A fork could confirm both.

**Cause.** `cancel` finished the order.

**Fix.** The order records its outcome, and stays cancelled.

**Cost.** To pay it after all takes a new id, or `again`.

**Test.** `test_a_cancelled_order_stays_cancelled…`.

# A node that lagged dropped keys before it had seen their sales

**Found by.** `bench/many_keys.py`, on an overloaded machine.

**How it showed.** Of two nodes with one watch, the one that lagged lacked some shipped sales. It could not have told of a fork that took them back.

**Cause.** `Watch.remove` went to every node at once. Only a node whose request had just failed kept its keys, and for a fixed 30 s.

**Fix.** A node that is not being read drops a key once it is `watching`, misses no payment, and has the block that the reader had at the removal. The 30 s are gone.

**Cost.** A request for the status with each removal. A node that never catches up keeps its keys.

**Test.** `test_a_spare_that_lags_keeps_a_shipped_orders_key_until_it_has_seen_the_sale`.

# A node that lagged dropped keys before it had seen their sales

**Found by.** `bench/many_keys.py`, on an overloaded machine. An outside check of the clients at `1e7d734a` found the second case.

**How it showed.** Of two nodes with one watch, the one that lagged lacked some shipped sales. It could not have told of a fork that took them back.
A spare that was down while a key was added, paid and removed never told how that sale ended.

**Cause.** `Watch.remove` went to every node at once. Only a node whose request had just failed kept its keys, and for a fixed 30 s. A removal also took the place of an addition that the node was still owed.

**Fix.** A node that is not being read drops a key once it is `watching`, misses no payment, and has the block that the reader had at the removal. The key's last sale must be 15 s old too, since it may be on its way there. The addition is delivered first.

A spare that loses its disk, or is down until the reader restarts, [needed more](removed-keys-sale-was-lost.md).

**Cost.** A request for the status with each removal. A node that never catches up keeps its keys.

**Test.** `test_a_spare_that_lags_keeps_a_shipped_orders_key_until_it_has_seen_the_sale` and `test_a_spare_keeps_a_removed_key_while_its_seen_sale_may_be_on_its_way`.

# The processor said `200` to a new price, and shipped for the old one

**Found by.** An outside check of the clients and examples at `54622ff0`.

**How it showed.** One order was posted at 25, and then at 250. Both got the same key, and 25 shipped it.

**Cause.** Any post of a known name passed for a repeat.

**Fix.** Another price gets `409`. A check of that found that both example shops also shipped for an order's old price. They now keep each payment's amount, and take it from the events if older books lack it. A check at `96436352` had shop.mjs ship for the old price in a run that did not name the order. Like shop.py, it now ships only the orders that it is given.

**Cost.** None.

**Test.** `test_the_processor_refuses_another_price…` in tests/process/test_failover.py, and `test_a_payment_of_an_orders_old_price…` and the one after it in tests/process/test_both_example_shops.py.

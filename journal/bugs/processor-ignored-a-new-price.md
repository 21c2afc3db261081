# The processor said `200` to a new price, and shipped for the old one

**Found by.** An outside check of the clients and examples at `54622ff0`.

**How it showed.** One order was posted at 25, and then at 250. Both got the same key, and 25 shipped it.

**Cause.** Any post of a known name passed for a repeat.

**Fix.** Another price gets `409`.

**Cost.** None.

**Test.** `test_the_processor_refuses_another_price…` in tests/process/test_failover.py.

# The example shops lost an order that was paid while they had only others

**Found by.** An outside check of the clients and examples at `54622ff0`.

**How it showed.** A customer paid for order 18 while the shop ran for order 17. The next run, for order 18, waited for ever, and gave no gap.

**Cause.** They noted a payment only if its order was on their command line, and saved their cursor past the others.

**Fix.** A run with a new order or price first reads the key's earlier events for it. It keeps its cursor, which alone can show a wipe or a restore. Each payment that is passed over gets a line, since the node deletes old events.
Noting every payment was turned down, since anybody could then make the books grow without bound.

**Cost.** One pass over the key's events at such a start.

**Test.** `test_an_order_ships_that_was_paid_while…` in tests/process/test_both_example_shops.py. The test after it holds that pass to a reset of the ledger.

# The example shops shipped on a confirmation from before a reset

**Found by.** A tester of the clients.

**How it showed.** While a shop was stopped, a sale was confirmed, the chain dropped it, and the ledger was reset. The shop started, printed the gap `ledger-reset`, and shipped.

**Cause.** After a reset the node says nothing more of old sales, so their last event stays `confirmed`. The shops distrusted that only after the gaps that lose events.

**Fix.** They distrust it after `ledger-reset` too, and docs/shops.md says so.

**Cost.** An old sale that does stand must be looked up on the chain.

**Test.** `test_a_shop_does_not_ship_on_a_confirmation_from_before_a_reset_of_the_ledger`. It runs shop.py; shop.mjs has the same change and no such test.

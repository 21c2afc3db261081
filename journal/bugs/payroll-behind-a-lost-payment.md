# One lost payment stranded a whole payroll

**Found by.** An outside check of the wallets at `a106f72f`.

**How it showed.** A node died with one acknowledged payment. At another node the clients reported four more orders, and none was paid.

**Cause.** They sent again only unfinished payments. So did the command line, through gateways.

**Fix.** Before each signature, every earlier payment from `pending_nonce` on is sent again.

**Cost.** None while the node has them all.

**Test.** `test_a_reported_payment_that_was_lost…`.

# A few seconds of `429` showed a wallet's key to its stand-in

**Found by.** An outside check of the wallets at `a106f72f`.

**How it showed.** A page with 100 payments asked about all at once, and moved to the stand-in. A watcher that had moved stayed there for good.

**Cause.** `429` counted as an outage, and the choice lasted until the stand-in failed.

**Fix.** A busy gateway keeps its role. A stand-in serves for 20 s or one poll, and then the own gateway is tried again. The page asks about one payment at a time.

**Cost.** An own gateway that always says `429` stops its wallet, until the user changes gateways.

**Test.** `test_a_busy_gateway_keeps_its_role` and `test_watchers_return…`.

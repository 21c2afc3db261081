# A bump made the clients pay an unfinished order again

**Found by.** An outside check of the wallets at `a106f72f`.

**How it showed.** `pay` failed, its payment was bumped, and the same `pay` paid again.

**Cause.** `bump` marked every equal order as finished.

**Fix.** Only `pay` finishes an order, and only its own.

**Cost.** A bumped order stays in `unfinished()` until `pay` returns it.

**Test.** `test_a_bump_leaves_its_order_unfinished…`.

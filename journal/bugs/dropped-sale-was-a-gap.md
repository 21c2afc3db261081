# A dropped payment that was then confirmed became a gap

**Found by.** Already known at `3fb37f5`.

**How it showed.** A node dropped a payment that was set aside, and a block later confirmed it. Shops were told of a gap, though a peer held the payment.

**Cause.** The node fetched it, and then refused it, since the pool must never deliver a payment twice. The shops' events hear only of what the pool takes.

**Fix.** The pool still refuses it, but the node checks its signature and hands it to the events. They report it if it pays a shop, and never as a gap. That works after a restart too.
Each copy that a peer sends costs a check, and is charged to that peer as before.

**Test.** `test_a_dropped_sale_that_a_block_confirms_is_reported_and_is_no_gap`.

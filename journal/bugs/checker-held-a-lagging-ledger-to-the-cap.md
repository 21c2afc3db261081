# The outside checker held a lagging ledger to the strict cap

**Found by.** The last outside check, in `spam` 15038. It is find 5 of [the sixth check](../outside-checks/sixth.md).

**How it showed.** The checker reported `over-limit` about 70 times. In the run that we traced, each of seven pools held 522 of a flooder's payments of 1 KiB. The cap of 512 KiB allows 512.

**Cause.** The checker was wrong. Blocks came up to 12 s late. Once a block is overdue, a node's ledger [*may lag*](../../docs/protocol.md), and the cap keeps out none of a payer's next 3,216 nonces.
The checker did not know that rule. All 70 entries were taken while a block was overdue at their node. Their nonces were under 1,300, and the balance paid for them.

**Fix.** The checker works out from its own posts of blocks when each ledger might lag. It holds an entry that was taken then to the looser rule, and all others to the strict one.
It can't see the moment within a post at which the node took the block, so it gives the node that tenth of a second. It takes any pause for a freeze.
The traced record now passes, and so did a new run of that seed.

**Test.** `test_a_pool_may_exceed_a_payers_cap_only_while…` has cases on both sides of each edge.

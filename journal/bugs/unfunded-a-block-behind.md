# A node that was a block behind called a funded payer `unfunded`

**Found by.** A reading of the documents and the journal at `a106f72f`.

**How it showed.** The wallet had seen the block that funded it. Its node had yet to get that block, and gave the final `422`.

**Cause.** Only its own chain's software could tell a node that it was behind.

**Fix.** The wallet can too, by `min_height`. Below that block the answer is `503 ledger-behind`.

The first try needed nothing of wallets: the node said so whenever most outbound peers told of a higher block. But that is so for a moment at nearly every block, and tests/promises flagged it. The fourth promise allows `ledger-behind` by a current ledger to no wallet that has not asked for it.

None of our wallets sent it, and they seldom could: it is their user who has seen the block. But a block reaches a node that is `watching` within 5 s.
So all three now ask for the account once a second, for that long, before they say `unfunded`. If a node then refuses at a height below the one that showed the money, as behind a proxy, they say `ledger-behind`.

**Cost.** A wallet that truly lacks the money says so 5 s later. Older nodes refuse the parameter, so a wallet that may meet one compares its height with that in the `422`.

**Test.** `test_a_node_below_the_height_that_the_wallet_knows…`, `test_money_in_a_block_that_is_seconds_late…` and `test_a_node_below_the_block_that_showed…`.

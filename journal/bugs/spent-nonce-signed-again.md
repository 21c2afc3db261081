# The clients signed a spent nonce at a node that was catching up

**Found by.** An outside check of the wallets at `a106f72f`.

**How it showed.** A node came back after half an hour with an old `next_nonce`. The clients used it, and reported an order that could never be paid.

**Cause.** They had pruned the spend, and trusted a ledger that was not `watching`.

**Fix.** The highest nonce is never pruned. A stale ledger may only extend it, and only if every nonce between has a live payment. Refusing all stale ledgers would have stopped a node without peers from taking payments.

**Cost.** Such a call fails with `ledger-behind` until the node has caught up.

**Test.** `test_a_stale_ledger_gets_no_spent_nonce_signed…`.

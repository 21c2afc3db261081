# A node with no ledger said `ready`

**Found by.** A reading of the documents and the journal at `a106f72f`.

**How it showed.** A new node was `ready` with an empty pool, while its peers held payments.

**Cause.** It declines every payment until its first block, and the relay counts what it has declined as dealt with.

**What was tried.** `a02dfac5` said not ready while there was no ledger and anything was declined. It was undone.
Only a block that comes once the node is `ready` makes its ledger current, so a chain's software may well wait for that. On a busy network it would then have waited for good, which is worse.

**Fix.** That change is back. The promise is "`ready` is true once it has peers and has caught up", and no document has told a chain to wait with its first block. But a second reader found that a tutorial of `a106f72f` does wait, on an empty network. It still works, and a chain that has copied it hangs at a new node on a busy one.
We kept the change, since a load balancer would otherwise send wallets to a node that can take nothing. The guide, that tutorial and the changelog now say not to wait.
An outside check also found the node `ready` and `watching` at its first block, with only the 2,048 bodies that it had kept. If it declined more, both now wait until most outbound peers owe none of those.

**Cost.** A chain's software that waits for `ready` must be changed. With five payments at its peers and no block, a new node of `a106f72f` answered `/readyz` with `200` after 0.5 s. One of `749faea0` still said `503` after 12 s. With no payments, both said `200` at once.

**Test.** `test_a_first_block_makes_no_node_ready…`, and `test_a_node_with_no_ledger_is_not_ready…`.

# A node with no ledger said `ready`

**Found by.** A reading of the documents and the journal at `a106f72f`.

**How it showed.** A new node was `ready` with an empty pool, while its peers held payments.

**Cause.** It declines every payment until its first block, and the relay counts what it has declined as dealt with.

**Fix.** The API and the metric say not ready while there is no ledger and anything is declined. On an idle network the node is still ready, since it lacks nothing, and a new chain may wait for that.
The relay's own word is unchanged. Only a block that comes after it makes the ledger current, so otherwise a new node would need two.

An outside check then found the node `ready` and `watching` at its first block, with only the 2,048 bodies that it had kept. If it declined more, both now wait until most outbound peers owe none of those.

**Cost.** A chain's software that waits for `ready` before a new node's first block would wait for good on a busy network.

**Test.** `test_a_node_with_no_ledger_is_not_ready…` and `test_nor_does_its_first_block…`.

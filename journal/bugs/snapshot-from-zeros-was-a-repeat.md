# A snapshot that built on nothing mended nothing

**Found by.** An outside check of other checks' leads at `a106f72f`.

**How it showed.** The remedy for a wrong ledger is a snapshot of every account with a parent of zeros. If it was of a block that the node had, it got `204` and changed nothing.

**Cause.** The hash alone made it a repeat.

**Fix.** It is a repeat only of a block that also had a parent of zeros, and the same contents. ([A check of this fix](../outside-checks/shops-fixes.md) added that second condition.) Otherwise it replaces the ledger, or gets `409` if the ledger can't be undone that far. If it is below the node's newest block, the node is behind until the next one comes.

**Cost.** Unless its `since` is 0, shops get a gap, as after any such snapshot.

**Test.** `test_a_snapshot_that_builds_on_nothing_mends_the_ledger_though_the_node_has_its_block`.

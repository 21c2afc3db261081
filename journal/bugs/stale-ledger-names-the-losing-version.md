# At a stale ledger, a wallet returns the version of an order that has lost

**Found by.** The wallets' model, which excused it until [an outside check](../outside-checks/last-cures.md) said so.

**How it showed.** A block had confirmed a payment. At a node that lacked it, the bump was reported as on its way. The order was paid, but under the other id.

**Cause.** A payment that the node holds counts as on its way, whether or not the ledger is `watching`.

**Fix.** None. Failing each such call would cure it. But then no bump could succeed at a node that is not `watching`, which the last release allows.

**Cost.** None.

**Test.** `test_a_stale_ledger_gets_no_bump…` is expected to fail. The model no longer excuses it.

# At a stale ledger, a wallet returned the version of an order that had lost

**Found by.** The wallets' model, which excused it until [an outside check](../outside-checks/last-cures.md) said so. It then failed 8 of 1,002 cases.

**How it showed.** A block had confirmed a payment. At a node that lacked it, the bump was reported as on its way. The order was paid, but under the other id.

**Cause.** A payment that the node holds counted as on its way, whatever the age of its ledger.

**Fix.** If an order has two versions, a call names one only if the ledger is current. Otherwise it fails with `ledger-behind`, after it has sent the bump.
The same answer must show the nonce unspent: a check of the first form got `current` from one node behind a balancer, and the nonce from another. So an account now has `current` too.
A node that only lacks peers has a current ledger, so a bump still succeeds there. A new order that first bumps an earlier one does not wait either, since it names neither version.

**Cost.** While a chain has halted for longer than `--block-timeout`, `bump` travels but reports no success. The same goes at an own gateway that is not `watching`. The clients make one more request for each such call.

**Test.** `test_an_old_ledger_takes_a_bump_but_names_neither_version`, and seed 81011 of the model.

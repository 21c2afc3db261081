# A restart turned old confirmed sales into `expired`

**Found by.** A tester of the clients.

**How it showed.** A quiet node got every block in time for two hours, and was restarted cleanly. Four of its nine confirmed sales then gave `expired` by id, in 6 runs of 6. The events stayed right.
With `--ledger open`, the Python client's `wait_until_safe` raised `NotPaid` for a paid sale. It had been [seen once before](confirmed-went-back-to-expired.md).

**Cause.** The pool's files keep no fates. A start takes them from the ledger's files, which go after 80 minutes. A quiet pool's file lasts for longer, so the start remembered the id without its confirmation.

**Fix.** A start marks the ids that expired over ten minutes before. If the ledger has ever dropped an old block, and has no fate for such an id, the node answers `404`, as for any payment that it has forgotten.
A block that settled a younger one is always still there. No file has changed.

**Cost.** After a restart, a payment that really expired unpaid over ten minutes before also gives `404`. `wait_until_safe` takes an id that it has never seen for one on its way, so it waits for such a payment until its timeout.
That was already so once the pool's file had gone. The list of expired ids has 60 bits of each salted hash, and had 61.

**Test.** `RestartHoursLater`, in tests/store/store_test.cpp.

# An own payment stayed replaced after a fork had freed its nonce

**Found by.** A tester of the fixes, in a random run on real nodes.

**How it showed.** A payment that was sent through a proxy never reached its own node's pool, and a block confirmed its rival. The machine slept for 72 minutes. A fork then dropped that block. A lookup by id still said `replaced`.

**Cause.** When an expired payment leaves the outbox, its fate goes into the table of expired ids. A fork undoes only the fates that the ledger has recorded, and this one had no record.

**Fix.** The ledger notes such ids in memory, with its height. A fork below that height makes them `expired`. A restart forgets them, as it did before.

**Cost.** The node does not know which block spent the nonce. So a fork that leaves that block standing can also make such a payment `expired`. It is unpaid either way.

**Test.** `StoreOnDisk.APaymentThatExpiredInTheOutbox…` and `StoreOnDisk.APaymentThatLeavesTheOutboxDuringAFork…`. On real nodes, the story above went wrong in 21 runs of 24 before the fix, and in none after it.

# A sale that the pool had lost was never called replaced

**Found by.** A tester of the clients.

**How it showed.** On a chain without accounts, an operator removed the pool. The rival of a lost sale was confirmed. No `replaced` event came, though a lookup by id said so.

**Cause.** The relay replaces only entries of the pool. For other payments, the events went by accounts alone.

**Fix.** The events watch the rivals of each lost sale until it expires. When one is confirmed, the ledger records the replacement like any other. So it outlasts a restart, and a fork undoes it.

**Cost.** Some memory for each lost sale, and two lookups in empty tables otherwise.

**Test.** `OneLostSale`.

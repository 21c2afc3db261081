# A full disk gave a needless gap long after it had room again

**Found by.** Already known at `54622ff0`.

**How it showed.** A payment to somebody else expired while under 32 MiB were free. After a later restart a block listed it, and shops got `missed-payments`.

**Cause.** The note that it paid no shop was left out, to keep the room for sales, and was never made up for.

**Fix.** Up to 131,072 notes wait in memory until there is room. The deletion of those very payments usually makes it.

**Cost.** Up to 3 MiB of memory.

**Test.** `APaymentToOthers.IsNoGapThoughItWasDeletedOnAFullDisk`.

## Left open

In both cases the node can't get a payment that a block lists, and no peer holds it. The promises ask for a gap then. It is needless only in that the node once knew better. Each has an expected failure.

- **The node restarts while the disk is full.** Writing the notes at once was weighed. A million take 56 MB, which is all the room that sales have left, and a shop would lose more than a needless gap costs it.
- **The operator or damage resets the ledger.** Only its files showed that the pool had had a confirmed payment. A second note of each among the events would take 700 MB for 70 minutes at 3,000 a second, and push every shop's events out.
  Leaving out the gaps of the first snapshot would hide sales that were truly missed. Neither was built.
  Snapshots from zeros can do the same, with a restart between two of them. Seed 511000395 of the store's model showed that at `450e143fa`.

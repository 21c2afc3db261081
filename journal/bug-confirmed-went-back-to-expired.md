# A payment went from `confirmed` back to `expired`, with no fork

**Found by.** A tester of the clients.

**How it showed.** A block reached the node after a payment's expiry, and the payment became `confirmed`. About 85 minutes later its id gave `expired` again.

**Cause.** Only the ledger knew of that confirmation, and it forgets after 80 minutes. A quiet pool remembers an expired id for longer, and still had it as unsettled.

**Fix.** The ledger hands its confirmations to the pool's list of expired ids before it forgets them.

**Cost.** One pass over that list and those ids, at most about every five minutes.

**Test.** `OneSale.ALateBlocksConfirmationOutlastsTheLedgersMemoryButNotAFork`.

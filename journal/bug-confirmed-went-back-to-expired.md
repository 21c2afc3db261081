# A payment went from `confirmed` back to `expired`, with no fork

**Found by.** A tester of the clients.

**How it showed.** A block reached the node after a payment's expiry, and the payment became `confirmed`. About 85 minutes later its id gave `expired` again.

**Cause.** Only the ledger knew of that confirmation, and it forgets after 80 minutes. A quiet pool remembers an expired id for longer, and still had it as unsettled.

**Fix.** The ledger hands its confirmations to the pool's list of expired ids before it forgets them.

**Cost.** One pass over that list and those ids, at most about every five minutes.

**What is left.** That list is in memory. After a restart, hours later, a confirmed id that is still in the pool's files can give `expired`. A tester of the store saw that once, 159 minutes after the block. The node then knows of no block that settled it, which is all that [the state](../docs/shops-and-wallets/api.md) means.

**Left open.** A tester of the fixes found that this misses an own payment that the pool never had. A block lists it, and the node stops within 1.5 s, for 72 minutes.
The outbox still has the payment when the ledger forgets the confirmation, and the pool's list lacks its id. So it turns `expired`. No cure has been tried.

**Test.** `OneSale.ALateBlocksConfirmationOutlastsTheLedgersMemoryButNotAFork`. `KnownIssue.AConfirmedOwnPaymentThatThePool…` shows what is left.

# A payment went from `confirmed` back to `expired`, with no fork

**Found by.** A tester of the clients.

**How it showed.** A block reached the node after a payment's expiry, and the payment became `confirmed`. About 85 minutes later its id gave `expired` again.

**Cause.** Only the ledger knew of that confirmation, and it forgets after 80 minutes. A quiet pool remembers an expired id for longer, and still had it as unsettled.

**Fix.** The ledger hands its confirmations to the pool's list of expired ids before it forgets them.

**Cost.** One pass over that list and those ids, at most about every five minutes.

**What is left.** That list is in memory. After a restart, hours later, a confirmed id that is still in the pool's files can give `expired`. A tester of the store saw that once, 159 minutes after the block. The node then knows of no block that settled it, which is all that [the state](../../docs/shops-and-wallets/api.md) means.

**A payment that the pool never had.** A tester of the fixes found that this missed an own payment that the pool never had. A block lists it, and the node stops within 1.5 s, for 72 minutes.
The outbox still had the payment when the ledger forgot the confirmation, and the pool's list lacked its id. So it turned `expired`.

Now the ledger keeps such a confirmation until the payment has left the outbox, which takes 70 minutes of running. It keeps the block's file too, so it still knows after a restart.
The cost is that the ledger's files can then take twice their usual room. They may not grow beyond that, so a wallet that keeps repeating the payment gains nothing.
A tester of the fix found that it copied the outbox once for each such file, so a block could take 0.3 s. It now does so once.

**What that left.** At that limit the confirmation is forgotten as before, after nearly four hours. It takes a node with no peer that is restarted at least hourly, so that the payment never leaves its outbox.
Each of those restarts also repeats the shop's gap for that id. [One record for each tracked payment](../records.md) ended both: `ConfirmedOutsideThePool.AnOwnPaymentStaysConfirmed…`.

**Test.** `OneSale.ALateBlocksConfirmationOutlastsTheLedgersMemoryButNotAFork`. `ConfirmedOutsideThePool`, in tests/store/store_test.cpp.

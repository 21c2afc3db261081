# A stream ended at expired though the chain replaced the payment

**Found by.** The review of `3fb37f5`.

**How it showed.** A payment expired, and a late block then spent its nonce on something else. The promised `replaced` never came.

**Cause.** Only the pool's entries were ever replaced, and an expired payment has left the pool.

**Fix.** The log of events now keeps each payment's payer and nonce, and compares an expired one with its account when a block changes that. If that block is dropped, the shop is told. Nothing is inferred across a snapshot, which may hide the payment's own confirmation. A followed payment takes 104 bytes in a checkpoint, where it took 56. The answer by id stays `expired`.

**Test.** `OneSale.ALateBlockThatSpendsItsNonceReplacesItUntilThatBlockIsDropped`, in `tests/store/shop_events_test.cpp`.

**Two holes in that fix.** Both told a shop `replaced` for a sale that a skipped block may have confirmed. The ledger forgets a snapshot after 80 minutes, and the next restart then took the spent nonce at face value. So the log of events now notes the snapshot's height itself. And a restart brings back entries that were only set aside, which the relay then calls replaced. That is now ignored across a snapshot too. The tests are the two `OneSale.ASnapshotThatMayHideItsConfirmation…`.

**And a cost.** Each block that touched a payer's account put all of its expired payments in the queue of events again, ahead of other shops' sales. A payer can leave 131,072 of those for free. Now only those whose nonce has changed are queued. `OneSale.AFloodThatHasExpiredHoldsUpNoEventsWhenABlockLeavesItsNoncesAsTheyWere` tests that.

# A confirmed own payment turned `replaced` after a crash and a spike

**Found by.** A tester of the core.

**How it showed.** A node crashed just after a block had confirmed its payment, and returned after the payment's expiry. It said `confirmed`. Once 131,072 more payments had expired, it said `replaced`. A wallet that hears that pays again.

**Cause.** The crash had left the payment in the outbox. Only the pool's list of expired ids knew that it was confirmed, and the spike pushed it out of that list. The node then saw a spent nonce and no confirmation.

**Fix.** Once that list is full, an account says nothing of an own payment that has expired. A start also retires an expired payment that the pool has as confirmed, as the node would have done but for the crash.

**Cost.** At a busy node, an own payment that was replaced before it reached the pool turns `expired` at its expiry, and not five minutes later.

**Test.** `ConfirmedInTheOutbox.*`.

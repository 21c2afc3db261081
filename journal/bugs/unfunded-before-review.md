# A funded payment was refused as `unfunded`

**Found by.** The review of `3fb37f5`.

**How it showed.** `sim scenarios/long-sleep.toml --threads 2 --seed 7002` refused a payment that its payer could afford, just after a reorganisation.

**Cause.** A large block or rollback queues its payers for a review. Until its turn came, a payer was judged by the balance that it had before.

**Fix.** Before a wallet whose payer is queued is refused, `AccountPolicy::affords_own` works out what the review is going to find. That costs a pass over the payer's spends.
At first each refusal made that pass, so a batch of a thousand made it a thousand times on the event loop. The result is now kept until the review, or until a block, a rollback or an expiry changes it.

The ledger itself goes back before it takes the new branch's block. That was [a second way to the same answer](unfunded-at-the-fork.md).

**Test.** `Reviews.AWalletThatWaitsIsNotRefusedFor…`, once for a block and once for a rollback. For the batch, `Reviews.ABatchOfRefusalsReadsAWaitingPayersSpendsOnce…`.

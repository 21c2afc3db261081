# A rival stayed replaced after its block was dropped

**Found by.** Already known at `3fb37f5`.

**How it showed.** On a chain that lists no accounts, a block confirmed one spend and so replaced its rival. The confirmed spend expired, and the chain dropped the block. The rival stayed `replaced` until the next start.

**Cause.** A rollback found replaced entries through the confirmed spend or through the account. It had neither.

**Fix.** The ledger already records each replacement under its block. A `Rollback` now names those, and the policy reopens each that nothing else replaces. It costs one read of each such entry.

**Test.** `Branches.ARivalIsOpenAgainThoughOnlyAnExpiredSpendShowsThatTheDroppedBlockReplacedIt`.

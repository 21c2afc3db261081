# A node's memory followed an attacker's rate

**Found by.** Already known at `3fb37f5`.

**How it showed.** Each entry cost up to 84 bytes for an hour, though it had been dropped. At 2,500 payments a second that is 0.9 GB, whatever `--pool-mb` says.

**Cause.** The index freed a chunk of 1,024 positions only when its last entry left, so one honest payment kept it all. And the policy remembered a dropped spend until its payer's next review, which might be an hour away.

**Fix.** A chunk that is half empty is packed, so the index has at most two rows for each entry that it holds. A payer that has had spends dropped is reviewed each minute, while it has any set aside.
A lookup in a packed chunk costs a binary search. What still follows the rate is about half a byte for each position, and three minutes of expired spends' tags.

A node's own wallets could also fill its disk. They are now [refused before it is full](full-disk-never-recovers.md).

**Test.** `PoolIndex.OneLastingEntryInAHundredKeepsNoMemoryOfThoseThatExpiredOrWereDropped`, and `SetAside.IsForgottenAMinuteAfterThePoolHasDroppedIt`.

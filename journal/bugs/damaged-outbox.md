# A damaged outbox cost all its payments, or passed in silence

**Found by.** Already known at `3fb37f5`. Who found the forged records is not recorded.

**How it showed.** One flipped bit in the outbox kept the node from starting, and the only remedy was to delete the file. If the damage was in the last batch and the power had failed too, the node cut the file there and said nothing.

**Cause.** Recovery stopped at the first bad record. And a batch's mark, which tells damage from a torn tail, reached the disk only with the next batch, however long that took.

**Fix.** A record's checksum covers its offset, so recovery now searches for every intact one. The node starts with those, logs `outbox-damaged`, and keeps the old file as `outbox.damaged`. It reports an unreadable tail too.
An outbox or a pool that has been idle for a second syncs its mark, which costs one more sync.

At first that search also found records that a stranger had forged inside a memo, after damage or a torn write. One could retire a payment, or choose the node's first hop.
Now a record that could lie inside a lost one counts only if it is a payment with a good signature: `Outbox.ARecordThatIsForgedInsideAMemoCountsNeitherAfterDamageNorAfterATornWrite`.

If the power fails within that second, and the disk also loses synced records whole from the end of the file, the outbox can't tell. [The archive gives those payments back](lost-last-batch.md).
The pool cuts a damaged tail in silence if the power fails before its next sync, which is at most three seconds away.
A payment whose retirement was damaged is sent again.

**Test.** `Outbox.DamageToAnyByteCostsOnlyThePaymentThatItHitsAndIsReported` and its neighbours, and `test_a_damaged_outbox_is_reported_and_what_is_readable_in_it_gets_out`.

Claims are now in the archive. A damaged one may have lost some, so the pool then drops nothing that it holds. The damaged file stays, so every start sees it: `Safekeeping.ALostClaimCostsNoPaymentThoughTheStartThatFoundTheDamageFails`.

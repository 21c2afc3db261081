# A paid payment that came after its snapshot was plainly `expired`

**Found by.** [Seed 112010488 of the store's model](../outside-checks/last-runs.md#the-stores-model) at `2f51fccb`.

**How it showed.** An incomplete snapshot spent a payment's nonce, and a complete one listed it. The node fetched the payment, and a fork dropped the second snapshot. After its expiry the lookup said `expired`, so a wallet could have paid again.

**Cause.** An incomplete snapshot cast doubt only on entries that expire no later than those which the pool held at that moment. This one came later.

**Fix.** Whenever an entry is set aside and such a snapshot has spent its nonce, the doubt reaches that entry's expiry.

**Test.** `StoreModel.APaidPaymentIsNotPlainlyExpiredAfterAForkOfASnapshot`.

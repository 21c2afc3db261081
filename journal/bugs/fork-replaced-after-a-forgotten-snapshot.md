# A fork replaced a sale that a forgotten snapshot had spent

**Found by.** The store's model, on fresh seeds, before `a106f72f`.

**How it showed.** A fork dropped the snapshot that listed a paid sale, which was then called `replaced`.

**Cause.** The ledger had forgotten the incomplete snapshot that spent its nonce, and took that for a no.

**Fix.** A fork does not replace what a forgotten snapshot spent.

**Cost.** None.

**Test.** `StoreModel.AForkOfASnapshotDoesNotReplaceWhatAForgottenOneSpent`.

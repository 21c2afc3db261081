# A snapshot and a power cut gave a needless gap

**Found by.** The store's model, on fresh seeds, before `a106f72f`.

**How it showed.** A snapshot listed an expired payment again, and the power failed. A restart 80 minutes later said `missed-payments`.

**Cause.** Only the shops' log knew that the pool had had that payment, and the cut lost it.

**Fix.** The snapshot's own record says which repeats the pool had.

**Cost.** None was measured.

**Test.** `StoreModel.NoGapFollowsASnapshotAndAPowerCut`.

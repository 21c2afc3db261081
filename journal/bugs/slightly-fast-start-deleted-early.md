# A start under a slightly fast clock deleted an entry early

**Found by.** The store's model, on fresh seeds, before `a106f72f`.

**How it showed.** A node started with a clock under 90 s fast, which was then put back. A pool entry was deleted that much before its expiry.

**Cause.** So small a difference was believed at once.

**Fix.** A start is a step of the clock like any other, and must stand its probation before it deletes.

**Cost.** With undated blocks, what expired while the node was off takes disk for up to 70 minutes more.

**Test.** `StoreModel.AStartUnderASlightlyFastClockDeletesNothing`, and `AgreedClock`'s test of that name.

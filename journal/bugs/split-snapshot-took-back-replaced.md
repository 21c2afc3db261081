# The second half of a snapshot took back a true replacement

**Found by.** A tester of the fixes, in random runs on real nodes.

**How it showed.** A sale was truly replaced. After split snapshots and a restart, its shop got `unsettled` and `expired`, though there was no fork.

**Cause.** The first half listed the rival, which the pool held. The payer's account followed in a second snapshot, which so showed a spend without an id. That put the sale in doubt as soon as the rival had expired.

**Fix.** The ledger remembers what it has recorded as replaced at a snapshot's height. No later snapshot puts that in doubt. A fork that drops the first snapshot forgets it.

**Cost.** About 50 bytes for each such payment, for as long as that snapshot can be undone.

**What is not known.** The random runs depend on timing, and did not show the bug again, even on the old code. The cause was found by reading. A script with just these steps gave the same events on real nodes, and no longer does.

**A rival that comes later.** A tester of the fix got the same events when the rival's body came after both halves. The ledger looked for doubts only in the snapshot that had listed it. It now looks in later ones too.

**Test.** These of `OneSkippedSale`: `ItStaysReplacedWhenItsRivalExpiresThough…`, `ItStaysReplacedWhenARivalExpiresThatCame…`, and `ASnapshotThatCameWithAFork…` for the fork.

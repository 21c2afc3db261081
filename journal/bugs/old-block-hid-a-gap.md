# An old block that passed for the newest hid a gap

**Found by.** Not recorded.

**How it showed.** A node was away for hours. The chain's software posted one old block without `catching_up`, and then a snapshot. Shops heard nothing of the sales in between.

**Cause.** Blocks carry no time, and one block without that mark wiped out the whole absence.

**Fix.** An absence is now made up for only by hearing from the chain for as long again, with no pause of over 30 minutes. Until under 65 minutes of it are left, a snapshot is a gap.
The cost is a needless gap, if a true snapshot comes soon after a long absence. That gap ends the doubt, unless the snapshot says `catching_up`.

Software that posts old blocks as the newest for hours looks just like a slow chain. The node notices that by [counting the snapshot's spends](snapshot-left-out-an-id.md). On a chain that lists no accounts, nothing tells the two apart.

**Test.** `ShopEvents.ASnapshotAfterALongAbsenceIsAGapThoughAnOldBlockPassedForTheNewest`, and the test after it. A test of real nodes demanded no gap in this very case. It now demands one.
`LaterAnswers.ASnapshotIsAGapAfterHoursOfOldBlocks…` has the case that is no gap.

**A second snapshot.** At first any gap ended the doubt. So after an old snapshot that said `catching_up`, the next one hid hours of sales in silence. So did another branch's snapshot at the same height.
Each is now a gap of its own. The tests are `OneSale.ASnapshotThatIsStillCatchingUp…` and `OneSale.AnotherBranchsSnapshot…`.

# A test of forgotten sales outran the cleaning of the log

The node was right, and the test's helper was wrong.

**Found by.** One failure of `OneSale.ALateBlockIsAGapIfAFloodHasMadeTheNodeForgetIt` under load. Its output was not kept.

**How it showed.** With a pause of 100 ms after the helper's last update, the test failed 4 times of 4. It got `confirmed` where it wants a gap.

**Cause.** A forgotten sale is recalled from the log until its file is cleaned, and only an update that finds all on disk cleans. `catch_up` returned if the disk caught up just after its last update.

**Fix.** Its last update must begin with all on disk. With the same pause, the test passed 3 times of 3. No assertion has changed.

**Wrong guesses.** That `sync_pool` does not wait for the pool's manifest: that is queued before the entry for which it waits. That a sale's last copy may land in a file which is kept: none of 6,000 did.
At the lowest priority on a crowded machine, the helper's 30 s can also run out.

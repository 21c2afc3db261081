# The parts of a wrong snapshot join the one that replaces it

**Found by.** [An outside check of the fixes to snapshots](../outside-checks/shops-fixes.md) at `5cdb61af`.

**How it showed.** A chain posted a wrong snapshot in parts, and then a right one of the same block. An account that only the first listed kept its balance.

**Cause.** Parts stay on disk after their last, and belonged together by height and hash alone.

**Fix.** A last part now leaves a note that ends the earlier ones. They then join no snapshot with another `parent` or `since`. Deleting them would not do: a chain that had no answer sends only the last again.

The first try also kept them from any later snapshot that was no repeat of that last part. An outside check broke it. A last part timed out and was sent again in halves, and the old post landed between those. The second half then replaced the whole ledger. And a checksum over all parts made a repeat from before an upgrade look like a correction.
A retry and a correction can be the same bytes, so only [numbered parts](lost-part-went-unnoticed.md) tell them apart. Without them this stays [open](../../docs/known-issues.md).

**Cost.** One more small file for each snapshot in parts, and 24 bytes in each part's label.

**Test.** `test_a_snapshot_from_zeros_takes_in_no_part…` and `test_a_last_part_that_is_sent_again_in_halves…`.

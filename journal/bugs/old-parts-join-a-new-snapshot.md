# The parts of a wrong snapshot join the one that replaces it

**Found by.** [An outside check of the fixes to snapshots](../outside-checks/shops-fixes.md) at `5cdb61af`.

**How it showed.** A chain posted a wrong snapshot in parts, and then a right one of the same block. An account that only the first listed kept its balance. If the two had the same last part, the right one passed for a repeat.

**Cause.** Parts stay on disk after their last, and belonged together by height and hash alone. A block's checksum was that of its last part.

**Fix.** A last part now leaves a note that ends the earlier ones. They join only a repeat of it. The checksum covers all parts.
Deleting the parts would not do. A chain that had no answer sends only the last again, and that would pass for the whole.

**Cost.** One more small file for each snapshot in parts, and 16 bytes in each part's label.

**Test.** `test_a_snapshot_takes_in_no_part_of_the_wrong_one…`.

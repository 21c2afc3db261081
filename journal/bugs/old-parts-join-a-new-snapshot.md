# The parts of a wrong snapshot join the one that replaces it

**Found by.** [An outside check of the fixes to snapshots](../outside-checks/shops-fixes.md) at `5cdb61af`.

**How it showed.** A chain posted a wrong snapshot in parts, and then a right one of the same block. An account that only the first listed kept its balance.

**Cause.** Parts stay on disk after their last, and belong together by height and hash alone.

**Fix.** None yet. A part's label could name its `parent` and `since`, which changes its file. That would still not tell two snapshots from zeros apart.

**Test.** `test_it_takes_in_no_part_of_the_wrong_snapshot_that_it_replaces` is expected to fail.

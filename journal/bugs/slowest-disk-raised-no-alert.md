# The slowest disks raised no alert

**Found by.** An outside check of the operator's tools at `a106f72f`.

**How it showed.** With syncs of 1.2 s every new payment got `queue-full` first, and `LarkspurDiskSlow` could not fire.

**Cause.** Only a wait that ended in an acknowledgement was counted.

**Fix.** One that ends in a refusal is counted too.

**Cost.** None.

**Test.** `test_a_wait_for_the_disk_that_ends_in_a_refusal_is_counted_as_slow`.

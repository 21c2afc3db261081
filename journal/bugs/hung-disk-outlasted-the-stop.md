# A node whose disk hung neither exited nor heeded SIGTERM

**Found by.** A review of the threads, and an outside check of the packages, at `a106f72f`.

**How it showed.** After `disk-failed` with another sync hung, the process stayed for ever. A start did not heed SIGTERM either. So the unit killed an upgrade of over two minutes, and each restart began it again.

**Cause.** Signals were caught for the event loop before it ran and after it had ended, and the store then waited for its threads without a limit. The unit had systemd's 90 s for a start.

**Fix.** Signals go to the loop only while it runs. During a start they end the process at once, which is as safe as any crash. A stop has 20 s, whatever began it, and then the process exits without its threads. The unit gives a start all the time that it needs.

**Cost.** A stop that would take over 20 s ends like a crash, with status 1.

**Test.** `test_a_node_whose_disk_has_failed_ends_though_another_sync_hangs`, `test_a_start_that_waits_for_the_disk_heeds_sigterm` and `test_the_unit_lets_an_upgrade_take_its_time`.

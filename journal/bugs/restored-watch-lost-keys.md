# A restored node lost a watch's keys, and its reader was not told

**Found by.** An outside check of shops and watches at `a106f72f`.

**How it showed.** A node was restored from a backup, with no event since that. The reader's cursor was still good, and a later sale to a lost key was never reported.

**Cause.** A change of keys is no event, so no cursor named it. And a reader that sent both a cursor and a height was not told which had counted.

**Fix.** The log keeps each run's last change of each watch's keys. `next_after` and a stream's `id` name the last one on disk, unless a later event already shows it. A disk that lacks it answers `unknown-cursor`.
Where a height takes a cursor's place, the first event has no `seq`.

No cursor can name a change that came after it. So a page also has `run`, and `Watch` counts a page only if it has given the node all keys in that run.

An event for each change would be simpler. It would add one to every order, which no reader wants.

**Cost.** About 70 bytes of log for each change. A cursor that has lain unused through 1,024 runs with changes may be unknown. Older cursors stay good.

**Test.** `test_a_cursor_is_unknown_at_a_backup_that_lacks_a_key_but_not_after_restarts`, and the episode `its_key_was_lost` of tests/process/test_failover.py.

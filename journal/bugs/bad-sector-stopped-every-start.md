# One unreadable sector stopped every start, even in a spare file

**Found by.** Already known at `a106f72f`.

**How it showed.** Each start failed with `Input/output error`, and acknowledged payments stayed in the outbox. Any damage to `format` did the same.

**Cause.** A failed read was a failure of the disk, and only wrong bytes were damage.

**Fix.** `EIO` from a read is now `Unreadable`, a kind of damage. The outbox and the pool's repair read such a file a page at a time. The outbox writes nothing over what it could not read, since the error may pass. `format` now has a spare. The ledger and the events have no copy, so they still stop a start, as any damage to them does.
[A check of this fix](../outside-checks/operators-fixes.md) found that it went too far. An error in both copies that lasted for one start hid acknowledged payments, or closed the pool for good. That stops the start again, as `test_a_read_error_in_every_copy…` shows.

**Cost.** An error that lasts through two reads of a pool's file, and then passes, costs those entries.

**Test.** `test_a_bad_sector_in_the_outbox_or_the_pool_stops_no_start_and_no_payment`, and `test_a_damaged_format_is_mended_from_its_spare`.

# A backup that was unpacked over the folder hung a stream, and hid a sale

**Found by.** An outside check of the operator's tools at `54622ff0`.

**How it showed.** A key's stream gave only `503 events-pending`. A watch lacked a key, and took its newest cursor with no gap.

**Cause.** One file of events was put back to a shorter, sound state, and the later files stayed. A start checked only that their numbers follow each other.

**Fix.** The notes that end each batch say how many bytes the log has before them. A start that finds fewer gives the events up, so every reader gets a gap.

**Cost.** 8 bytes a batch.

**Test.** `test_a_backup_that_is_unpacked_over_newer_events_is_a_gap`.

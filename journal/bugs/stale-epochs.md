# An old cursor passed after a start that could not write `epochs`

**Found by.** An outside check of the operator's remedies at `54622ff0`, by reading.

**How it showed.** The pool was removed, and the next start failed to write `epochs`. After one more start a reader's old cursor got `200`, and skipped the new pool's first entries.

**Cause.** Only the epoch of the first of those starts showed that the pool had become shorter. The failure cost a warning, and the old list stayed.

**Fix.** A start that can't replace the file removes it, which needs no room. If that fails too, it trusts no earlier epoch. Trying the write again would leave a crash in between uncured.

**Cost.** After such a start and one more, readers start again needlessly.

**Test.** `test_a_reader_notices_a_new_pool_though_its_first_start…`.

# A watching light wallet missed a payment and said no `gap`

**Found by.** An outside check of the clients at `1e7d734a`.

**How it showed.** It was frozen during a poll, or away for 70 s. A payment came, was confirmed and expired meanwhile.

**Cause.** A lost cursor counted as a gap only after five minutes, dated from when the last answer was read. But a payment may come out just before it expires.

**Fix.** Every lost cursor is a gap.

**Cost.** A gap after each restart or change of the gateway.

**Test.** `test_a_watcher_that_loses_its_cursor…`.

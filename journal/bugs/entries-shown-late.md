# Entries showed over a second after their `at_ms`

**Found by.** [Runs 36 and 37](../at-scale.md#14000-real-nodes) on 200 machines, which each counted 100 late entries. They were traced at `96436352`, from the kept results.

**How it showed.** In run 36, ten entries that claim 52.943 to 53.099 s all showed at 54.179 s. In run 37, ten that claim 32.453 s showed at 33.62 s. Each run's longest wait on a live stream is just that of its first example.
So each was one stall of about 1.2 s, on a live stream. The count of 100 is the lab's cap, `kMostWitnessed`.

**Cause.** `at_ms` is when the pool took the entry, and was true. The entry shows once it is synced, and the lab dates that by when its own reader runs.
In those runs a sync took up to 0.72 and 0.42 s, and the lab's own threads ran up to 0.80 and 0.41 s late. The results don't say how the 1.2 s divide between the disk, the node and the lab.
A sync that is held for 1.1 s gives the same on one machine. A page that is asked for meanwhile waits, and leaves nothing out. So it is lateness, and no wrong answer.

**Why there is no cure.** An entry may show only after its sync, and its `at_ms` must be the same after a crash. So `at_ms` is fixed before a sync begins, and that sync can take any time.
A later stamp would need a sync of its own.

**Test.** `test_a_live_reader_waits_under_a_second…` is expected to fail.

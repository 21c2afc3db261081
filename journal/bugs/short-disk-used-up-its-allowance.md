# A node with a short disk used up its allowance at every peer

**Found by.** An outside check of a day's run at `831a808e`.

**How it showed.** With under 32 MiB free, a node fetched two or three copies of each confirmed payment from each peer. Once it had room, it caught up at 16 kB a second from each.

**Cause.** A payment that shops had been shown, and that the pool had no room for, was asked for again every 10 s like a gap.

**Fix.** Those ids are kept apart until the pool has room, and are then asked for at once.

**Cost.** None.

**Test.** `Gaps.AFullDiskFetchesNothingAgainUntilThereIsRoom`.

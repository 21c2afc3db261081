# Expired entries filled the disk

**Found by.** The review of `3fb37f5`.

**How it showed.** A stranger sent payments that expired within a minute or two, and paid no fee. With `--pool-mb 2` the pool's files passed the documented 18 MiB.
With the default flags they took 4.4 GiB in 50 minutes, and were still growing.

**Cause.** A segment of the log was deleted only when its last entry had expired. One honest payment kept 4 MiB of expired ones for an hour, and no limit counted them.

**Fix.** The log counts each segment's expired bytes. Beyond `--pool-mb` of them in all, it rewrites the segment that has most. An entry that has only just expired
still counts as a rival, so the rewrite keeps a note of 48 bytes for it. That note is a new kind of record, which an older node takes for damage.

For ten minutes after a start nothing was deleted, in case the clock was wrong. That now ends early once more than `--pool-mb` has both come and expired since the start.

It costs a write of up to 4 MiB for each rewrite. Normal traffic causes none with the default pool. The attack above now takes 4 MiB.

**Test.** The `ExpiredEntries` tests, in tests/store/disk_space_test.cpp.

# A second restart forgot a missed payment

**Found by.** Already known at `3fb37f5`.

**How it showed.** A crash took a confirmed payment from the pool, and the node sought it after the restart. If it expired before it was fetched or reported, the next restart forgot it with no gap.

**Cause.** A block's record notes which payments the pool had, and it can be synced before the pool is. Once such a payment had expired, a restart believed the note.

**Fix.** A start that finds such a note untrue rewrites that file of the ledger without it. That is up to 48 MiB, once after a crash. On a disk that is nearly full the rewrite is left out, so that the node can start. No format changed.

**Test.** `MissedAfterARestart.OneThatACrashTookFromThePoolIsStillMissedOnceItHasExpired`.

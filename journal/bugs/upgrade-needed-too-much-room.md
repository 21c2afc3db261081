# An upgrade from `3fb37f5` could need over twice the folder's size

**Found by.** An outside check of the operator's procedures at `a106f72f`. The case of the gaps was already known.

**How it showed.** It stopped, and changed nothing, with 8,000 payments that had not got out. So it did with hundreds of keys and many gaps.

**Cause.** Each waiting payment was written twice, and larger than before. Each gap was written once for every key, since format 1 showed all keys the same `run` in a cursor.

**Fix.** When room is tight, the upgrade ends the outbox's files early and removes their copies. A gap is written once, and the log notes up to which gap the `run` is shared.

**Cost.** On such a disk, the waiting payments have one copy, as they had before the upgrade.

**Test.** `LargeOldFolder.IsUpgradedWithTwiceItsSizeFree…`.

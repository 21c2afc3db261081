# After one gap, a busy shop's node never deleted a block again

**Found by.** An outside check of the store at `a106f72f`.

**How it showed.** A shop had one gap, and then a sale in every block. After three hours its node still had every `ledger-blocks-*` file, and its peer only those of the last 85 minutes. At the normal load that fills 4.5 GB a day.

**Cause.** A gap's block is kept until the gap is on disk. The store took that to be so once the whole log of events was idle and synced, and looked only just after a block. A busy shop's log is never idle then.

**Fix.** `UnsavedGaps` notes where each gap ends in the log, and lets its block go when that place is synced. It now also covers the gaps that the store finds by itself. The other things that hold back a deletion, the note of a fork and `keep_records_from`, already waited for a place and not for idleness.

**Cost.** None.

**Test.** `CrowdedStore.KeepsABlockUntilItsGapIsOnDiskAndNoLongerThoughTheShopIsNeverIdle`.

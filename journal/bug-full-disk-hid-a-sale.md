# A full disk hid a confirmed sale

**Found by.** A tester of the operator's tools, on real nodes.

**How it showed.** A sale reached the pool, and the disk was full before its `seen` was written. The node was started again after the sale's expiry, still short of room. The shop got no event and no gap.

**Cause.** A start on a full disk expires entries as it reads them, and did not show those to the events. It still counted them as delivered, which ruled out a gap.

**Fix.** That start now shows the events each entry that it expires. It costs nothing.

A tester of the fix found that a disk with 4 KiB free still hid it: that start expired the sale and could not write its events. So an expired sale that the events don't know no longer rules out a gap.
If the ledger had recorded its block before the first failure, and the events fail twice, the sale can still be hidden. That is a [known issue](../README.md#known-issues), and no fix has been tried.

**Test.** `ShopEvents.TellOfASaleThatACrashKeptFromThemThoughItExpiresAtAStartOnAFullDisk` and `ShopEvents.GiveAGapForASaleThatAStartOnAFullDiskExpiredAndCouldNotReport`.

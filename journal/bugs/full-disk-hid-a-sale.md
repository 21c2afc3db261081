# A full disk hid a confirmed sale

**Found by.** A tester of the operator's tools, on real nodes.

**How it showed.** A sale reached the pool, and the disk was full before its `seen` was written. The node was started again after the sale's expiry, still short of room. The shop got no event and no gap.

**Cause.** A start on a full disk expires entries as it reads them, and did not show those to the events. It still counted them as delivered, which ruled out a gap.

**Fix.** That start now shows the events each entry that it expires. It costs nothing.

A tester of the fix found that a disk with 4 KiB free still hid it: that start expired the sale and could not write its events. So an expired sale that the events don't know no longer rules out a gap.

That still hid a sale whose block the ledger had recorded before the first failure. A start took every expired payment in such a record for one that shops had heard of.
The events now note, in order with their other records, the minute before which they have every sale. A start counts a confirmed payment as missed if it expired later, and the events don't know it.
It has expired, so no peer is asked. The shop gets the gap `missed-payments` at once, with the id. A payment to somebody else is left out if its bytes are still on disk. If they are not, the gap names it too, which is needless but safe.
The note costs a small write each minute.

**Test.** `ShopEvents.TellOfASaleThatACrashKeptFromThemThoughItExpiresAtAStartOnAFullDisk` and `ShopEvents.GiveAGapForASaleThatAStartOnAFullDiskExpiredAndCouldNotReport`, and `EventsThatFailTwice`.

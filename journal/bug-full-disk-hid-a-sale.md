# A full disk hid a confirmed sale

**Found by.** A tester of the operator's tools, on real nodes.

**How it showed.** A sale reached the pool, and the disk was full before its `seen` was written. The node was started again after the sale's expiry, still short of room. The shop got no event and no gap.

**Cause.** A start on a full disk expires entries as it reads them, and did not show those to the events. It still counted them as delivered, which ruled out a gap.

**Fix.** That start now shows the events each entry that it expires. It costs nothing. A second crash before those events are written can still hide the sale.

**Test.** `ShopEvents.TellOfASaleThatACrashKeptFromThemThoughItExpiresAtAStartOnAFullDisk`.

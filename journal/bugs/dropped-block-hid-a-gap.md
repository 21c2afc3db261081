# A dropped block's note hid the gap for a forgotten sale

**Found by.** The store's model, on fresh seeds, before `a106f72f`.

**How it showed.** A confirmed sale was missed, with no gap.

**Cause.** The sale had been forgotten, but kept its note of a block that the chain had dropped.

**Fix.** A forgotten sale loses that note.

**Cost.** None.

**Test.** `StoreModel.ADroppedBlockHidesNoGapForAForgottenSale`.

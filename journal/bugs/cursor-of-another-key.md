# A cursor of another key skipped sales

**Found by.** The review of `3fb37f5`.

**How it showed.** A shop moved to a new key and kept its books. The node took the old key's cursor, and the shop saw neither its sale nor a gap.

**Cause.** A cursor named a run of the node and a number. All keys had the same run.

**Fix.** The key's own number is added to the run, so such a cursor gets `unknown-cursor`. Cursors that were saved before this change get that gap once, except for a node's first key.

**Test.** `ShopEvents.ACursorOfAnotherKeyIsUnknown`.

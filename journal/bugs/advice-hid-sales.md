# The advice for a lost folder hid sales

**Found by.** A tester of the operator's tools, on real nodes.

**How it showed.** A shop did as the manual said, and read again with no cursor. It never heard of a sale that was confirmed while its node was down.

**Cause.** Only the old cursor brings the gap `unknown-cursor`. The advice was written for readers of the pool.

**Fix.** The manual tells readers of events to keep their cursors. The node is unchanged.

**Test.** None, since only a document changed.

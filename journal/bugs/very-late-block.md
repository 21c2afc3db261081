# A very late block gave neither `confirmed` nor a gap

**Found by.** Not recorded.

**How it showed.** A sale expired, and the block that had confirmed it reached the node over two hours later. The shop's last word stayed `expired`, with no gap.

**Cause.** The log of events had forgotten the sale. But the pool still knew that it had delivered that id, and such an id is taken to have paid somebody else.

**Fix.** The log keeps a short hash of the last 131,072 unconfirmed payments that it forgot, in 1 MiB. A block that names one is a gap. That list does not outlast a restart, so a pool that starts no longer vouches for what expired over two hours ago. No format changed.

**Test.** `OneForgottenSale`, in `tests/store/shop_events_test.cpp`.

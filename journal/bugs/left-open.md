# What is left open

**Found by.** Known in part at `3fb37f5`. Who found the rest is not recorded.

[The known issues](../../docs/known-issues.md) list the open bugs that have a test. [The store's](left-open-in-the-store.md) have a page of their own, and most others are at the end of the page of the fix that they outlasted.

Every late payment and dropped peer that this page once listed now has a test: [after pauses, loss or a shortage of CPU](late-after-pauses-and-loss.md), [after an echo](echo-of-a-busy-wallet.md) and [on a longer route](longer-routes.md).
The peer that was dropped for spam [has been traced](honest-flooders.md). That is mended, but for a case among the known issues.

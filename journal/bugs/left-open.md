# What is left open

**Found by.** Known in part at `3fb37f5`. Who found the rest is not recorded.

[The known issues](../../docs/known-issues.md) list the open bugs that have a test. [The store's](left-open-in-the-store.md) have a page of their own, and most others are at the end of the page of the fix that they outlasted.

Every late payment and dropped peer that this page once listed now has a test: [after pauses, loss or a shortage of CPU](late-after-pauses-and-loss.md), [after an echo](echo-of-a-busy-wallet.md) and [on a longer route](longer-routes.md).
The peer that was dropped for spam [has been traced](honest-flooders.md). That is mended, but for a case among the known issues.

## Cures that are written, but not applied

These commits are in the history, and their changes are not in the tree. Most passed their own tests. The first, second and fourth rows did not build together, for a cause that was not traced.
The third conflicts with the first in outbox.cpp. Cherry-pick them one row at a time, and run every test.

| commits | cures |
| --- | --- |
| `5e6014c5`, `2cc31179` | Six failing seeds of the store's model. With them, 1 of 130,000 fresh seeds fails. Nobody else has read their change to a clock's test. |
| `2ab2469a`, `5156f840` | The simulated shop's stale cover, and the gateway's omission after an incomplete snapshot. |
| `89e65763` and the three before it | The gateway's leak after a flood, its hanging up at SIGTERM, and nine seeds that an expected failure hides. |
| `0d609246`, `125a64a2`, `ffa55963` | The reserve that swallows payments. The stem then has 1,446 lines. |

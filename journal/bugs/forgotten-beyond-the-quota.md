# An honest payment waited a minute behind a cheat's declined spends

**Found by.** The review of `3fb37f5`.

**How it showed.** A cheat filled a node's memory of what it had declined from one peer. An honest payment then came from that peer 4 s before the block that funded it. It arrived after 55 s.

**Cause.** What is declined beyond a peer's quota is forgotten, and only a whole tally finds it again. A block caused one only if it made some remembered transaction fit, or if a forgotten sender had no funds at all.

**Fix.** Beyond the quota, the node keeps the first spend of each sender, for up to 256 senders. When one of those fits, it asks for a whole tally. With more senders than that, every block causes one.
Doing that always would be simpler. But one cheat could then have its surplus fetched again after every block, at the cost of an honest peer's budget. The fix takes up to 40 kB for each peer.

**Test.** `Forgotten.BehindACheatsSpendsIsFetchedWithTheBlockThatFundsItAndOtherBlocksCostNothing`.

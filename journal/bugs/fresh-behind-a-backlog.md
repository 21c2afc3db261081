# A fresh payment waited 20 s behind a backlog

**Found by.** Already known at `3fb37f5`. The review of `3fb37f5` reproduced it.

**How it showed.** A home node was catching up from eight peers. A new payment that only one of its four nearest peers had came after the whole backlog.

**Cause.** A long whole round keeps a peer's ordinary tallies waiting, so that peer is asked to offer everything meanwhile. Pushers were left out of that, and told only of their own quarter.
The test tried only the furthest peer, which is no pusher.

**Fix.** Pushers offer the other slices too. That costs three more offers of each fresh payment, at four bytes each, while a catch-up lasts.

**Test.** `CatchUp.KeepsNoFreshTransactionWaitingThatOnlyOnePeerHas`, which now tries each of the eight.

# A fast clock had the same expired payments fetched again and again

**Found by.** The outside check of the promises.

**How it showed.** A home node whose clock was three minutes fast downloaded 36 MB where its neighbour downloaded 3 MB. That spent its peers' budgets. It stopped `watching`, and every count stayed at 0.

**Cause.** The node did not remember a body that it had declined as expired. Peers with slower clocks still held it.
So it was fetched from each of them in every whole round, which follows each reorganisation. If a block had confirmed it, the search for missed payments also fetched it every 10 s.

**Fix.** `ExpiredHeaders` keeps the headers of such bodies. One is fetched again only if the policy now wants to hear it as a rival, as it may after a reorganisation.
All are forgotten when the clock goes back, so a sale that was turned away is then fetched. The same node now downloads 5 MB, and goes on `watching`.

The cost is memory: about 20 MB at most for what outbound peers brought, and as much for strangers. Beyond that the oldest are forgotten, and may be fetched again.
A link still pays for the first copy of an expired body. No format changes.

**Test.** `FastClock.WhatHasExpiredByItIsNotFetchedAgainAfterEachReorganisation` and `FastClock.SalesThatHaveExpiredByItAreFetchedAgainOnlyOnceItIsPutRight`.
`FastClock.WhatHasExpiredByItIsFetchedAgainIfAReorganisationMakesItARival` shows that the memory hides no rival.

# A half-sent block left the node `watching`

**Found by.** A reading of [the fix for refused blocks](refused-block-left-ledger-current.md). The test confirmed it.

**How it showed.** The chain's software stalled in the middle of a post. The node went on `watching` until the request timed out, which takes a minute if it is large.

**Cause.** The 5 s for which a block may wait began only when all of it had come.

**Fix.** The server's sweep reports such a post as missed, 4 to 5 s after its head.

**Cost.** A post that takes that long restarts shops' counts.

**Test.** `test_a_post_that_stalls_half_sent…`.

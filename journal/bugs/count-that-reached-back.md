# A count reached back past a moment at which it was 0

**Found by.** The outside check of the promises.

**How it showed.** `test_the_promises_hold_with_a_chain` found `overstated-cover`. `covered_for_ms` was 0 until most peers vouched, and then jumped to a count from the cover.
So a shop with a short wait shipped before the news of a rival had had that long to come.

**Cause.** The time that a tally takes was not held against a payment. The count also reached back when a block confirmed an earlier spend that peers had lacked, when a peer that did not vouch left, and when a doubt was forgotten after a minute.
And cover that began halfway through a large block was hidden until the block's end, but counted from before that.

**Fix.** For each peer, the node works out since when it has *known* that the peer vouches. The count begins at the time that most peers have reached.
`Holdings` keeps the time of each round for that. The simulator reads the same count.

The cost is about 2 s for each sale. On watching.toml an honest payment reaches 10,000 ms in 12.0 s at the median, 12.5 s at p99 and 15.4 s at worst.
The worst had taken 3.5 s to be covered. Before, the three were 10.3 s, 11.4 s and 13.5 s.
A count may also fall without reaching 0, as when a peer that vouched leaves.

**Test.** `Vouching.ACountNeverReachesBack...` in tests/watch/vouching_test.cpp, and `Watching.CountsCoverThatBeganWithHalfABlockFromTheEndOfThatBlock`.

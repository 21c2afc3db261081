# An honest sale's count stuck at 9,999 ms

**Found by.** The review of `3fb37f5`. The developers had admitted the cap itself.

**How it showed.** A customer paid with new money, and the shop's node got that block late. `covered_for_ms` never reached 10,000.

**Cause.** The node declined the payment, and fetched it after the block. Its peers' tallies had listed it before that, and a tally lists an entry only once. So the node believed for ever that they lacked it.

**Fix.** `Holdings` remembers the ids that a peer listed and the pool did not take. That costs up to 4 MB for an outbound peer.

**Test.** `Vouching.APaymentThatTheShopDeclinedUntilItsBlockCameCountsLikeAnyOther` in tests/watch/vouching_test.cpp.

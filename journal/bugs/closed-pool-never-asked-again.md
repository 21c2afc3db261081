# A closed pool gave a gap for a sale that it had declined before its block

**Found by.** A tester of [an earlier fix](wrong-answers-of-a-closed-pool.md), on real nodes.

**How it showed.** A fast clock had closed a shop's pool. A sale spread, and a block confirmed it. The shop got `missed-payments`, though its peer held the sale.

**Cause.** The node remembers what peers have brought too late, so as not to fetch it again. A closed pool counts live payments among those. So after the block it asked nobody.

**Fix.** A block that lists such a payment ends that memory. The body is fetched once more, and goes to the shops' events.

**Cost.** While its pool is closed, a node may download each confirmed payment twice. Asking only for its shops' sales would show peers which keys they follow.

**Test.** `Gaps.APaymentThatAClosedPoolDeclinedBeforeItsBlock…`.

# A returning public node was dropped for spam

**Found by.** Not recorded.

**How it showed.** In the simulator, at 9,000 payments a second, home nodes dropped an honest public node just after it had come back with an empty pool.

**Cause.** With no outbound peer yet, it began to catch up from its inbound peers. Then its first dial succeeded. What an inbound peer lists counts as news for a node with outbound peers, so it pushed the rest of its backlog to subscribers who had it all.

**Fix.** What a peer lists is a backlog if that peer was a source when the round began.

**Test.** `Outage.WhatAReturningNodeBeganToFetch…`.

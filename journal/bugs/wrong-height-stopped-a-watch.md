# One wrong height stopped a `Watch` for good

**Found by.** An outside check of the clients and examples at `54622ff0`.

**How it showed.** The node that was read got a wrong snapshot at height 100,000. It was wiped and given the true chain. The processor took orders and never shipped again.

**Cause.** The cursor keeps the highest block read, [so that no older word overrules it](older-word-overruled-a-newer.md). Nothing lowered it once its node had started over.

**Fix.** If for 65 s all nodes are `watching` and over `depth` blocks below it, and then get a new block, that height is dropped, and their events are read again.
The first fix asked for no new block. A check of it restored the node and its chain, which then repeated its newest block, and the processor shipped a replaced sale.
Ignoring the heights of nodes that are not `watching` was turned down, since a fork that was read from one must count.

**Cost.** Shipping waits for those 65 s. While a listed node is down it waits on, since that one may have the height.
A chain that is restored, and over a minute later still posts blocks of a lost branch to every node as its newest, is now believed. Its pages are those of a chain that has corrected a wrong height.

**Test.** `test_a_height_that_no_node_has…` in tests/process/test_failover.py, for both clients.

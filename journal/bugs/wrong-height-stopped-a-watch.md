# One wrong height stopped a `Watch` for good

**Found by.** An outside check of the clients and examples at `54622ff0`.

**How it showed.** The node that was read got a wrong snapshot at height 100,000. It was wiped and given the true chain. The processor took orders and never shipped again.

**Cause.** The cursor keeps the highest block read, [so that no older word overrules it](older-word-overruled-a-newer.md). Nothing lowered it once its node had started over.

**Fix.** If for 65 s all nodes are `watching` and over `depth` blocks below it, and have had more than `depth` new blocks, that height is dropped, and their events are read again.
The first fix asked for no new block. A check of it restored the node and its chain, which then repeated its newest block, and the processor shipped a replaced sale.
The second asked for one. An outside check at `1af49381` gave the restored chain one more block of its lost branch, and the sale shipped again. But `depth` is more than the chain ever drops, so nodes that have gone that far have left any lost branch.
They must be seen to get each while they are `watching`. The first form went by heights, and a check of it had a replay of 29 blocks end on a lost one.
Hiding the confirmations from before the drop behind a gap was turned down. The next block of the lost branch could confirm the same sale.
Ignoring the heights of nodes that are not `watching` was turned down, since a fork that was read from one must count.

**Cost.** Shipping waits for those 65 s, and for 21 blocks by default. While a listed node is down it waits on, since that one may have the height.
A restored chain that spends over a minute on old blocks must say `catching_up`, as [its contract](../../docs/chains/blocks.md) demands. If it does not, its nodes are `watching` on the true branch but in its past, and a sale that a later block replaces can seem `safe`.

**Test.** `test_a_height_that_no_node_has…` in tests/process/test_failover.py, for both clients.

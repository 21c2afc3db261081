# A stale spare's word overruled a fork that had been read

**Found by.** An outside check of shops and watches at `a106f72f`.

**How it showed.** The spare got the losing block of two, and its connector stopped. The first node restarted. The processor, which had read `replaced`, shipped on the spare's `confirmed`.

**Cause.** `Watch` called any node's last page caught up.

**Fix.** A page is caught up only from a node that is `watching`. That is not enough, since a node watches for a minute after its last block. So the cursor keeps the node, height and hash of the last such page, and the highest block read.
Another node counts once it has that same block, or one above the highest.

Comparing heights alone fails where two branches are equally long, or the new one is shorter. The node of the last page needs no such proof, so its own fork to a shorter branch stops nothing.

[A check of this fix](../outside-checks/shops-fixes.md) shipped unpaid in two more ways. A fork that was read from a node that was not watching counted for nothing. And the node of the last page could go back to a backup.
So now every page moves the newest word, whatever its node's state, and a node that starts over must prove itself like any other.
For that every page names its block's hash. Treating an unnamed block as unknown was tried first, and held up a spare that had the very same block.

**Cost.** Nothing ships while no node is `watching`, not even on `confirmed`. If the first node dies just after a block, shipping waits until the spare has that block, or the next.

**Test.** The episodes `the_spare_lacks_the_fork` and `the_spare_is_not_watching` of tests/process/test_failover.py, and tests/process/test_newest_word.py.

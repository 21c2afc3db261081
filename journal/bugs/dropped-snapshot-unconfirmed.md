# A fork that drops a snapshot can turn an old sale from `confirmed` to `expired`

**Found by.** A tester of the fixes, in random runs on real nodes. [One record for each tracked payment](../records.md) ended it.

**How it showed.** A block confirmed a sale. An hour later a snapshot listed the sale again, as it must. After another 32 minutes a fork dropped that snapshot, far above the sale's own block.
The sale's id then gave `expired`. The shop's events stayed right.

**Cause.** The sale had left the pool, so the snapshot's record names it as if it were new. A rollback looks for such repeats in the blocks that stay. But the ledger forgets a block after 80 minutes and 100 more blocks, and had forgotten this one.

**What was tried.** A snapshot's record left out what the pool's list of expired ids had as confirmed. That took about 15 lines, and a pass over that list for each 16,384 ids of a snapshot. It cured the bug on real nodes.

**Why it was not kept.** That record is also what lets a start know the sale. With a restart in place of the fork, the id gave 404, where it now gives `confirmed`. A node that never had the snapshot gives 404 too, so that is not wrong.
But restarts are far more common than such forks, so more answers would be lost than mended. A better fix would mark the repeat in the record. That changes the disk's format, and was not built.

**Test.** `OneSale.AForkThatDropsASnapshot…`.

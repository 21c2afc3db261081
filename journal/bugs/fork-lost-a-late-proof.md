# A fork and a restart can take back a true replacement

**Found by.** A tester of the fixes. [One record for each tracked payment](../records.md) ended it.

**How it showed.** A snapshot was incomplete, or split in two. The body of a sale's rival came one block later, and the shop got `replaced`. The sale expired. A fork then dropped only that later block.
After the next restart the shop got `unsettled` and `expired`. The sale is unpaid either way.

**Cause.** The ledger files a replacement under its newest block, so the fork drops the record. It writes the record again only if the pool still has the sale.
A start then finds a snapshot that leaves the sale in doubt, and nothing that clears it up.

**What was tried.** In `ShopEvents::compare`, a sale that was already reported as replaced, and had left the pool, was no longer checked against incomplete snapshots. Only a noted fork could put it in doubt. That took two lines, and cured both cases on real nodes.

**Why it was not kept.** A crash can hide a fork, if the newest block of each branch is empty and has no hash. That check is then all that takes `replaced` back from a sale that the new branch may have paid. A test of the store showed this.
A safe fix would record which block listed the rival, and keep the record for as long as that block stands. That changes the disk's format, and was not built.

**The same events after a reset.** One random run gave `unsettled` and `expired` with no fork. The ledger had been reset over two hours after the sale's expiry, and the new snapshots were too late to list the rival. The shop first got a gap for the reset, and one for the snapshots.
That is no bug. The node can't know whether the chain turned meanwhile to a branch that paid the sale. The run was traced from its log, and a test with those steps gives the same events.

**Test.** `OneSkippedSale.AForkAboveItsRivalsBlock…`. Two of `OneSkippedSale` hold what a fix must keep: `ASnapshotThatListsTooFewPutsAReplacementInDoubt…` and `AfterAResetASnapshot…`.

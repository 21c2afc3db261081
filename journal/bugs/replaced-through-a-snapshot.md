# A sale stayed replaced when a snapshot dropped its rival's block

**Found by.** A tester of the fixes for snapshots.

**How it showed.** A block replaced an expired sale. The chain dropped that block for a snapshot, which spent the same nonce and listed neither payment. The stream still ended with `replaced`, though the new branch may have paid the shop.

**Cause.** The events asked only whether the nonce was still spent. They compare a payment once the new block is in, so they never saw it unspent.

**Fix.** A fork marks each replacement above it, on disk. If the new branch has skipped blocks since the fork, the sale is `unsettled` and then `expired`. If a plain block has spent the nonce, the mark goes and there is no event.
A `replaced` event now also moves up the block by which a start notices a fork.

The cost is that such a sale ends at `expired` even if the new branch did replace it. The shop is unpaid either way, unless a gap says that it must look.

**Test.** `ShopEvents.AReplacementInADroppedBlockIsTakenBack…`, and the test after it.

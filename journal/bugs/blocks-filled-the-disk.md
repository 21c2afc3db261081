# Blocks and shops' events filled a short disk, and the node stopped

**Found by.** Already known at `a106f72f`.

**How it showed.** The pool stops short of a full disk, but the ledger wrote until a write failed. A large snapshot did that at once.

**Cause.** Neither a block nor the cleaning of the events asked for room.

**Fix.** A block or part that would leave under 2 MiB gets `503`, which the chain's software repeats. The node is behind meanwhile, and goes on relaying and answering. Old generations used to go only with a new block, which would have made that wait endless, so each refusal deletes what is due. With no blocks and a closed pool, few new events come. Their cleaning pauses at the same margin.

**Cost.** A node with under 2 MiB free takes no block.

**Test.** `ShortDisk.ABlockThatDoesNotFitWaitsUntilOldBlocksHaveMadeRoom`.

# The suggested fee stayed high over an empty pool

**Found by.** An outside check at `a106f72f`, which started from other projects' bugs.

**How it showed.** A backlog expired. Thirty empty blocks later, a wallet paid 98 times the least fee.

**Cause.** A block that took nothing was ignored.

**Fix.** Such a block ends the spike if no backlog waits. With no bids at all, any fee will do.

**Cost.** None.

**Test.** `FeeEstimator.ItFallsBackOnce…`.

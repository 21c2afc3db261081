# A public node with no ledger kept dropping its honest peers

**Found by.** An outside check of the core at `1e7d734a`.

**How it showed.** It awaited its snapshot after a reset, and hung up on a peer 13 times in 35 s.

**Cause.** A launch that the pool declines is free if its payer is funded. Without a ledger nobody is.

**Fix.** Until the node has a ledger, any payer may be funded.

**Cost.** Until then a stranger's unfunded launches are free too, as its stems always are.

**Test.** `HonestCosts.ANodeWithNoLedgerKeepsThePeersThatLaunchAtIt`.

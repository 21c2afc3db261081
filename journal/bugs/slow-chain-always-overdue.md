# Every block of a slow chain counted as overdue

**Found by.** A review of [an earlier fix](cap-of-an-old-ledger.md).

**How it showed.** With a block every 8 s, a pool took 2,500 of a payer's spends, where its cap was 1,747.

**Cause.** The wait for an overdue block was never taken for the chain's pace. So no pace of over 5 s was learnt. Each piece of a large block also counted as a block.

**Fix.** Two long waits in a row set the pace. One alone may be an outage, and does not. Only a block's last piece counts.

**Cost.** After two outages in a row, the next block is overdue later.

**Test.** `LateChain.ASlowChainsUsualInterval…`.

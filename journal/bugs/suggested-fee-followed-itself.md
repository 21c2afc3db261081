# The suggested fee climbed on a chain whose blocks took everything

**Found by.** An outside check of the wallets at `a106f72f`.

**How it showed.** After quiet blocks, 400 wallets a second followed it. In ten seconds it was 25 times the least fee.

**Cause.** The largest recent block was taken for the limit, and each wave of followers outbid the last.

**Fix.** Until a block has been full, bids that pay just the suggestion don't raise it. Suggesting nothing until then would have stranded every wallet that meets a real backlog after a restart.

**Cost.** Such a rush still lifts it by one step, to 2 a byte, until the next block. It is worked out once for every 4 KiB of bids.

**Test.** `FeeEstimator.ARushOfWallets…`.

# Hops that named ever new heights filled their sender's upload

**Found by.** An outside check of operation and real lines at `831a808e`. [The fix for declined stems](silence-taken-for-a-black-hole.md) caused it.

**How it showed.** Both hops refused every payment, and kept naming new heights. Each payment was stemmed dozens of times. Wallets that used a seventh of the upload were refused, and some payments were late.

**Cause.** Each new height brought another copy, in the most urgent lane.

**Fix.** A hop gets one more copy when it reaches the height that the sender had, or has any new block after 2.5 s. Further copies are 6.5 s apart. All are spare copies.
With the check's script, none of 1,800 payments was then refused, and the slowest took 4.3 s.

**Cost.** Two liars still get four copies between them. An honest hop that refuses twice may come too late to spare a third hop.

**Test.** `Hearing.HopsThatNameEverNewHeightsGetOneMoreCopyEach`.

# A fast clock vouched for itself, and closed the pool

**Found by.** A tester of the operator's tools, on real nodes.

**How it showed.** A clock was three hours ahead for 11 s. A wallet on the same machine paid, and the node restarted. The pool lost all its entries, and was closed for 54 minutes.

**Cause.** A start deleted whatever had expired before the latest entry could arrive, so that short runs would not fill the disk. But that entry had come under the same wrong clock.

**Fix.** Only an entry from a peer vouches, and only once more than `--pool-mb` is set aside. A node that only runs briefly may keep that much more on disk. The test of such runs now sets that limit to 200 bytes.

**Test.** `ExpiredEntries.ComeBackThoughTheNodeTookAPaymentUnderTheFastClockAndRestarted`.

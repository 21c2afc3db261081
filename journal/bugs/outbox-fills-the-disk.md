# The outbox could fill the disk that the pool had left free

**Found by.** Known in part at `3fb37f5`. Who found the rest is not recorded.

**How it showed.** On a small disk, a node with no peers went on acknowledging until a write failed. A rewrite of the outbox could fail in the same way, and so could the claims of many repeats. Each stops the node.

**Cause.** The disk was measured only after the pool had written. A rewrite needs room for a second copy, and did not look for it. Repeats were never refused.

**Fix.** The disk is measured within two seconds of the outbox's growth too, so wallets are refused in time. A rewrite waits for room.
Once the pool takes no more for want of disk, a repeat that needs a new claim gets `pool-full`. A payment that the node has acknowledged before still gets `202`.

**Test.** `Safekeeping.AnOutboxThatFillsTheDiskBesideAnIdlePoolMakesTheDiskShort`, the test after it, and `Outbox.ARewriteWaitsForRoomInsteadOfFillingTheDisk`.

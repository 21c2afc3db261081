# The judge missed entries that a wipe took from a pool

**Found by.** The swarm, in `--shops --edges` seed 12104640.

**How it showed.** A wallet got `fee-too-low`. The judge found 73,223 bytes in a pool of 146,800, which is under half, and called the refusal needless.

**Cause.** The node was right: its pool held 74,191 bytes. It was wiped 3 ms later. An entry shows in the stream only once it is synced, so the newest ones never did, and the judge counted only the stream.

**Fix.** The simulator records each open entry that a wipe or a power loss takes before it shows. The judge counts its bytes from its delivery until that loss, and for nothing else. The line at half full has not moved.

**What is left.** The testnet sees only what shows, so it could still raise this false alarm.

**Test.** `Explicit.AnEntryThatNeverShowed…` and `SwarmFinding.AFeeMayRiseForEntriesThatAWipeThenHides`.

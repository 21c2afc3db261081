# A busy node forgot acknowledged payments a minute after their expiry

**Found by.** An outside check of the store at `a106f72f`.

**How it showed.** 140,000 own payments expired unconfirmed. Two minutes later each got `404` by id, and `422 bad-expiry` as a repeat.

**Cause.** Beyond 131,072, expired records leave memory. Nothing read them from the disk, since they hear of no later block. A test even demanded the `404`.

**Fix.** A repeat or a lookup reads the last version, and the lookup judges it afresh by the ledger.

**Cost.** If the nonce has been spent since, and the ledger may have forgotten on what, the lookup still says `404`. That takes over two million confirmed ids that the pool lacks, or a stop that lasts until 80 minutes after the expiry. Any other answer could be false.

**Test.** `Safekeeping.AFloodOfExpiredOnesLeavesMemoryAndIsNotReadByAStartYetReturnsWithTheClock`.

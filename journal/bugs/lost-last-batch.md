# A disk that lost the outbox's last write lost payments in silence

**Found by.** Already known at `3fb37f5`.

**How it showed.** The power failed within a second of the outbox's last sync, and the disk also lost that batch whole. The payments were gone, and nothing said so.

**Cause.** One write was the only trace of them. The file looked as if it had never been made.

**Fix.** A wallet now waits for two syncs, of two files: the outbox and [the archive](wrong-clock-took-own-payments.md). A start restores to either what only the other has. So nothing is lost, and there is nothing to report.

A disk that loses both writes leaves the same bytes as a node that never got the payment. No design can tell those apart.

**Test.** `Safekeeping.ADiskThatLosesTheLastSyncedWriteOfOneFileLosesNoPayment`, and `Safekeeping.NoWalletIsToldUntilBothCopiesAreOnDisk`.

# A slow clock let a snapshot replace a paid sale

**Found by.** A review of [an earlier fix](bug-replaced-after-a-sleep.md).

**How it showed.** The chain confirmed a sale too long ago for a snapshot to list it. The node's clock was far behind, so the sale looked young. It became `replaced`.

**Cause.** The snapshot listed an id for each spend of the accounts that the node knew. But one id belonged to a new account, whose spends were not counted.

**Fix.** The ids must also suffice for the most that new accounts can have spent. If they don't, the snapshot replaces only payments whose confirmed rival the node holds. This needs no clock.

**Cost.** On a chain that opens accounts above nonce 0, a payment that a snapshot has replaced stays `seen`, and not covered, until its rival comes.

**Left open.** An empty ledger knows no account, so it has nothing to count. It could doubt every account of its first snapshot, at 150 bytes each. That was not built.

**Test.** `OneSkippedSale.AnIdThatMayBeANewAccounts…`, and `KnownIssue.ASlowClockAndAnEmptyLedger…` for what is left.

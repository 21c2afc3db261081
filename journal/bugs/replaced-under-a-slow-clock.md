# A slow clock let a snapshot replace a paid sale

[Snapshots that say what they cover](../snapshots.md) have since replaced the fixes below, and closed what they left open.

**Found by.** A review of [an earlier fix](replaced-after-a-sleep.md).

**How it showed.** The chain confirmed a sale too long ago for a snapshot to list it. The node's clock was far behind, so the sale looked young. It became `replaced`.

**Cause.** The snapshot listed an id for each spend of the accounts that the node knew. But one id belonged to a new account, whose spends were not counted.

**Tried, and undone.** The ids had also to suffice for the most that new accounts can have spent. That cured it with no clock.
But a chain may open accounts above nonce 0. There every such snapshot left truly replaced payments `seen`, which the outside check found by the hundred. That is far more common than this bug.

**Left open.** So is the same with an empty ledger, which knows no account and has nothing to count. It could doubt every account of its first snapshot, at 150 bytes each. That was not built.

**Test.** `AnIdThatMayBeANewAccounts…` and `ASlowClockAndAnEmptyLedger…` are expected to fail. `OneSkippedSale.ASnapshotReplacesItThoughItOpens…` guards against the undone fix.

# An upgrade kept a `confirmed` that `3fb37f5` gave by missing a fork

**Found by.** [The seventh outside check](../outside-checks/seventh.md).

**How it showed.** A sale of a dropped branch stayed `confirmed` after the upgrade.

**Cause.** That release took a snapshot with an unknown parent on top of its blocks. One that went on from them, and one of another branch, leave the same bytes, and two hours later not even those.
`185ce3b3` and `a106f72f` [took such snapshots too](snapshot-on-an-unknown-parent.md). An outside check at `54622ff0` once saw an upgrade from `185ce3b3` keep wrong accounts, probably for that reason. Whether the snapshot listed enough is not on the disk either.

**Fix.** None. One was tried and undone: the upgrade reset a ledger of format 1 if a snapshot's parent was not the block before it. Nearly all such ledgers are sound. An outside check showed one losing every account, and then taking a partial snapshot for the whole. That is worse than the bug.
An operator who knows of such a fork can [reset the ledger](../../docs/chains/blocks.md#reorganisations).

**Cost.** None.

**Test.** `KnownIssue.AnUpgradeTakesBackWhatAMissedForkHadConfirmed` is expected to fail.

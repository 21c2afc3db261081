# An upgrade kept a `confirmed` that `3fb37f5` gave by missing a fork

**Found by.** [The seventh outside check](../outside-checks/seventh.md).

**How it showed.** A sale of a dropped branch stayed `confirmed` after the upgrade.

**Cause.** That release took a snapshot with an unknown parent on top of its blocks. One that went on from them, and one of another branch, leave the same bytes.

**Fix.** The fork can't be found, but the answer can be withdrawn. The upgrade resets a ledger of format 1 if a snapshot's parent is not the block before it, and shops get `ledger-reset`.
Resetting for every snapshot would also hit a new node's first one, and chains with no hashes, which can't fork. Neither can hide anything.

**Cost.** Such a node takes no payment until its chain posts a snapshot of every account, even if there was no fork. A snapshot that the folder no longer has shows nothing.

**Test.** `OldSnapshot.AnUpgradeTakesBack…`.

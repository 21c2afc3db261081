# After an upgrade, a sale's last `confirmed` still named a dropped block

**Found by.** An outside check of operation and real lines at `831a808e`.

**How it showed.** A fork had moved a sale under the last release. Its stream kept the orphan's `hash`.

**Cause.** [The fix](confirmed-named-a-dropped-block.md) marks a sale during the rollback, and that was over.

**Fix.** An older log is read through once, in steps, after the start. A sale whose last event names a dropped block gets the same mark. The records alone would not do, since an older one does not say which block its stream was told of.

**Cost.** One read of the events. Blocks that the ledger no longer keeps can't be checked.

**Test.** `OneSale.AnOlderLogThatNamesADroppedBlockIsMendedOnce`.

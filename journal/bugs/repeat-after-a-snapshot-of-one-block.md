# Without hashes, the block that a snapshot of one block stood for was refused

**Found by.** A tester of the fixes, on real nodes.

**How it showed.** A chain without hashes posted a snapshot that skipped no height, and then repeated its newest block. It got `409 block-differs`, and the node stopped `watching`.

**Cause.** [The rule for such repeats](repeat-after-a-snapshot.md) knew a snapshot only by the heights that it skipped.

**Fix.** It goes by [the flag](snapshot-of-one-block.md) too.

**Cost.** As after any snapshot, the node can't notice that this one block differs.

**A fault of the first fix.** A tester of the fix gave only the snapshot no hash. A real fork at its height then passed for a repeat, so a dropped sale stayed `confirmed`. Now a block that has a hash is no repeat of such a snapshot.

**Tests.** `Branches.WithoutHashesTheBlockThatASnapshotOfOneBlock…` and `Branches.AForkAtTheHeightOfAHashless…`.

# Without hashes, the block at a snapshot's height was refused

**Found by.** A tester of the clients.

**How it showed.** A quiet chain repeats its newest block. After a snapshot of that height it got `409 block-differs`, and the node stopped `watching`.

**Cause.** Without hashes, blocks are compared by their contents, and a snapshot lists more than its last block does.

**Fix.** A plain block at the height of a snapshot that had no hash is a repeat.

**Cost.** The node can't notice that this one block differs.

**Test.** `Branches.WithoutHashesTheBlockAtASnapshotsHeightIsARepeat`.

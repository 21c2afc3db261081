# A fork inside a snapshot kept a dropped sale `confirmed`

**Found by.** A tester of the core, and a tester of the clients.

**How it showed.** A node took a snapshot, and the chain dropped its last block. The chain's software sent a second snapshot, with the last shared block as its parent. It got `204`, and nothing was undone. The dropped sale stayed `confirmed`.
If the first snapshot was the node's first block, no block of the new branch was taken at all. Block 1 got `204`, and was ignored.

**Cause.** A snapshot's parent could mean two things: the block just before it, or the block where two branches part. The node took any parent that it did not know for the first. But it does not know the blocks that a snapshot skipped, nor those that it has forgotten.

**Fix.** A snapshot's parent is the block that it builds on, and an unknown one gets `unknown-parent`. Only a node that has every block's hash still takes it, since no fork can hide there.
Block 1 drops the snapshot that a node began with, and so does a snapshot whose parent is zeros. A plain block can't do it from higher up: the node never knew the accounts at its parent.

A snapshot after a reorganisation must cover all the time since the fork. So a shop's node now counts its absence from the last block that it keeps, and gives the gap `skipped-blocks` if that is too long.
At first, [a crash could lose that note](crash-hid-a-fork.md).

**Cost.** A chain's software must name the node's own block in a snapshot, or no parent. After a snapshot is dropped, the next one may be a needless gap.

**Test.** In `tests/store`: `Branches.ASnapshotIsRefusedIf…`, `Branches.NoBlockIsTakenFrom…`, `Branches.TheSnapshotThatANodeBeganWith…`, `OneSale.ASnapshotIsAGapIfADroppedBlock…`, and the two `ASnapshotInPlaceOfTheFirstOne…`.

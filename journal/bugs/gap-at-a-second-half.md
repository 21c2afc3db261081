# The second half of a snapshot can be a needless gap

**Found by.** A tester of the fixes, on real nodes. [Snapshots that say what they cover](../snapshots.md) have ended it, and the rest of this page is about the time before.

**How it shows.** A snapshot's accounts don't fit, and follow in the next block. That block is a snapshot too: it skips heights, or it says `snapshot` against [the manual](../../docs/chains/blocks.md#snapshots).
Shops get `skipped-blocks`. A replaced sale stays `seen`, and not covered, until its confirmed rival comes or it expires. Nobody ships unpaid goods.

**Cause.** Each snapshot's spends are counted against its own new ids. The ids for these spends came with the first half.
For a block that skips no height, this came with [the fix for snapshots of one block](snapshot-of-one-block.md).

**Why it is left.** The node can't tell a second half from a snapshot of its own that has left out ids. Two cures were thought through, and neither was built.

- Count nothing against a snapshot that follows another. A slow clock could then call a paid sale `replaced`.
- Let it use the ids that the first left over. But those include the payments of new accounts, whose spends can't be counted. After a node's first snapshot that is every id, and a true gap would go unnoticed.

Both trade a needless gap for a missing one. A sound cure needs a field by which the chain says that a block continues a snapshot.

**What to do.** Send the remaining accounts with a plain block.

**Test.** `KnownIssueOfASplitSnapshot`, and `OneSkippedSale.ASecondHalfThatIsAPlainBlock…` for the way round it.

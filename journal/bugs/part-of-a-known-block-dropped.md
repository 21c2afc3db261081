# A snapshot's part got `204` and was not kept

**Found by.** Outside checks of the shops and of the store at `a106f72f`.

**How it showed.** A part came while the node had the block of that height. The chain left that branch, and the last part returned to it. A paid sale was then `replaced`, with no gap, and the first part's accounts stayed wrong.

**Cause.** A part was placed like a block, and a repeat was answered without saving it. The last part then passed for the whole.

**Fix.** Every part that gets `204` is on disk first, and counts towards its snapshot's size. Having the last part count the others would also catch a chain that skips one, but every chain's software would have to change.

**Cost.** Such a part takes disk until its height can't be reached any more, like any other.

**Test.** `test_a_part_of_a_block_that_the_node_has_is_kept…`, with and without a crash.

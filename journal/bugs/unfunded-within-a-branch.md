# A wallet was judged by the first blocks of a new branch

**Found by.** Not recorded.

**How it showed.** Both branches funded a payer, the new one in its second block. Between the two blocks, the payer got `422 unfunded`.

**Cause.** Refusals were held only until the branch's first block was in.

**Fix.** They are now held, and judged again after each block, for as long as the branch goes on. The next block is awaited for 5 s after one that says `catching_up`.
It is awaited for 0.5 s after one that leaves the branch shorter than the dropped one. A submission whose second runs out first gets `503 queue-full`.

So a payer whom both branches fund can still be refused, if the new one funds it late. No design avoids that. In one run the next block funds the payer, and in another none does.
The node must answer before it can tell them apart. A `202` is wrong in the second, and `unfunded` in the first. The checker of real runs excuses `queue-full` only where it would have excused `unfunded` or `conflict`.

A longer pause that nothing announces looks just like a chain that has ended there. So the guide for chains now says to mark these blocks.

**Test.** `LaterAnswers.ARefusalBetweenTheBlocksOfANewBranchIsJudgedAgainAfterEach`, and the test after it.

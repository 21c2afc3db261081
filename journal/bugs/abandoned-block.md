# A block that the chain had given up undid a later fork

**Found by.** A tester of the clients, on real nodes.

**How it showed.** A node was paused for 3 s. The chain posted a block, timed out and hung up. It then dropped that block, and posted a smaller one in its place.
The node woke, took the small block, and then went back to the dropped one. A shop was told `confirmed` of a sale that the chain had replaced.

**Cause.** Posts take turns in the order in which their bodies end. A small one is read sooner.

**Fix.** A post gets `503` if three things hold: another post came while its connection waited for it, its client has closed its side, and it would drop blocks.
The close alone is not enough, since some clients close their side and still wait for the answer.

**Cost.** After such a `503` the node is not `watching` until the next post. The node can't tell if the close does not reach it, as behind a proxy that keeps its own connection open.

**Test.** In tests/process/test_reorganisations.py: `test_a_post_that_was_given_up_and_overtaken_does_not_undo_a_later_fork`, and the one after it.

# Peers that keep changing their delay make payments late

This is open. One honest outbound peer should be enough (R24).

**Found by.** A tester of [the fix for longer routes](longer-routes.md).

**How it showed.** Seven of a node's eight peers held back all that they sent. The delay rose from 0.5 to 2.9 s, and fell back every eight seconds.
About 4,000 deliveries were late, all in the first 21 s, and the slowest took 18 s. Before that fix 18,000 were late, and some never came.

**Cause.** Most pushers are late, so a home node takes its line for too thin, and ends the honest peer's pushes too. [A cure for that](../one-way-delays.md#why-it-stays-out) left one run of two late, and is not in the tree.

**Test.** `test_peers_that_vary_their_delay…` in tests/known_issues/slow.py is expected to fail.

# A longer route made a thin public node flood its line again

**Found by.** A tester of a fix.

**How it showed.** A public node had an upload of 1 Mbit/s, and its round trips grew to 0.6 s. Again and again it wrote 2 Mbit/s.
At 400 payments a second its own took up to 20 s, and up to 1,492 deliveries were late in a run of a minute.

**Cause.** [An earlier fix](limits-that-spread.md) took a steady delay for distance, and lifted the limit on the upload.
But a steady delay shows only that this delay is no queue. It does not show that the line can carry more. Often the limit is what keeps the queue away.

**Fix.** The limit stays. The distance is taken off the delay, and the limit rises and falls by what is left, as it does for a node with near peers.
The distance grows only by a delay that a falling limit did not shorten, so it can't creep up with a queue.

The cost is that a limit which was set by mistake takes up to half a minute to go. That proved [far worse than it sounds](longer-routes.md), so now only a limit that has shortened a delay stays.

**What is left.** When such a node's upload suddenly shrinks, the first sign of a queue takes 3 s or more to come. Its payments of those seconds were late in two runs of three, and took up to 15 s.
A node that was far from the start had the same fault before the earlier fix. Taking any late answer for the first sign, and not only a tally, was tried. It was no sooner, and both runs were late.

**Test.** `PublicUpload.ThatIsThinIsBackedUpNoMoreOften…`. Without the fix the line is backed up for 18 s of 40, against 7 s with near peers.
`test_a_distant_public_node…` in tests/known_issues/slow.py shows what is left.

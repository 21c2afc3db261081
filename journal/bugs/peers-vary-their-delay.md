# Peers that keep changing their delay made payments late

One honest outbound peer should be enough (R24).

**Found by.** A tester of [the fix for longer routes](longer-routes.md).

**How it showed.** Seven of a node's eight peers held back all that they sent. The delay rose from 0.5 to 2.9 s, and fell back every eight seconds.
About 4,000 deliveries were late, all in the first 21 s, and the slowest took 18 s. Before that fix 18,000 were late, and some never came.

**Cause.** Most pushers were late, so a home node took its line for too thin, and ended the honest peer's pushes too.

**Fix.** A full line holds up every pusher, by its queue or by loss. So the line is not blamed while one both pushes and answers promptly.
[An earlier try](../full-download.md#wrong-guesses) took any prompt *peer* for such proof. But an idle link is prompt on a full line with a short queue. Asking whether most idle links are late failed too, since there may be none.

**Cost.** On a thin line with a short queue, a hostile pusher could put the verdict off for as long as it stays prompt despite the loss. It loses its place if it delivers under half of what others do.

**Test.** `ThinDownload.IsNotBlamedForDelaysThatOnePeerDoesNotShare`, and `test_peers_that_vary_their_delay…` on real TCP. Both were expected failures.

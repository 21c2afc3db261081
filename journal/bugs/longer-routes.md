# Longer routes made a network throttle itself until it collapsed

**Found by.** A tester of the operator's tools.

**How it showed.** Ten public nodes had ample lines, and their round trips grew to 1.2 s. Half of all deliveries never happened. If the delay ended after six seconds, the network still did not recover.
With one such public node, a home node beside it was late by the thousand. If its own route grew too, most payments never came.

**Cause.** There were four.

- A link's round trip was the least ever measured. On a longer route every answer counted as late, so each request window shrank to 16 ids for good.
- Any delay of a second brought [a limit on the upload](public-node-on-a-slow-upload.md), at half of what the node was sending.
- Since [an earlier fix](distance-lifted-a-limit.md), that limit stayed when the delay proved to be distance.
- Limited nodes fell behind, and a node that is behind asks for no ordinary tallies. It then went by its requests, which waited for its peers' limits. So the limits kept each other in force.

**Fix.** A delay that stays the same while the node asks for half as much is [not of its requests' making](../../src/relay/links/plateau.hpp). If most peers are late, windows then ignore it, after about two round trips.
At first that held for any one peer, and a hostile one won a wide window by being steadily late (swarm seed 124328).
After ten steady seconds it becomes the link's round trip. One quick answer undoes both.

A longer route shows in full within one trip, while a queue goes on growing. So only a delay that still grows brings a limit, unless sockets block.
A limit is lifted if its delay proves to be distance, or goes sooner than a queue could drain. Only one that has shortened a delay stays.
A limit is also given up after ten seconds near its lowest with no effect, or after five if the node has no tallies to go by. For 30 s only blocked sockets can then set another.

**Cost.** A full line may get its limit a little later. `swarm --uploads` fails on 7 seeds of 300, against 8 before.
A real queue that is steady for ten seconds passes for distance until it shrinks, as it always has on a link that opened behind it.
A home node then lends again, slowly at first, though it should not behind a queue. That is open: `KnownIssue.NothingIsLentForAsLongAs…`. Round trips alone can't tell that queue from a longer route.

**What is left.** In the first case everything now arrives, but 240 of 250,000 deliveries were late, by up to 3.5 s. Each hop takes over a second there, and nodes stop pushing for the first few seconds.
On real TCP, a home node whose only peer moves 1.1 s away gets payments late for 20 s, by up to 11 s. The peer's trips go on growing for a few seconds, to 2.6 s, so it sets a needless limit.
They then shorten, which passes for proof. The limit is given up after 11 s. No fix was tried. `test_a_home_node_whose_only_peer…` in tests/known_issues/slow.py shows it.
The new rules also [cost a thin upload its limit](thin-upload-lost-its-limit.md), until they were mended.
Routes that grow little by little look just like queues. If they do so all over a network, every node sets a limit, and payments are late for up to half a minute.
A faster rise of the limit was tried, and so was giving up sooner. Neither saved more than a few seconds.

**Test.** The suites `LongerRoutes` and `Plateau`, and `CatchUp.DoesNotAskForLess…`. `KnownIssue.RoutesThatGrowLittleByLittle…` shows what is left.
Queues that others make are in `Budget.NothingIsLentInTheFirst…`, `CatchUp.AsksForLessAtFirst…` and the two tests of `PublicUpload` that name another program.

# Two ways in which a doubt got lost

**Found by.** Not recorded.

**How it showed.** In a test, a sale reached 10,000 ms though most of the peers behind the shop's own peers would not have vouched for it.
In another, it did so though one of the two peers that vouched had said that it doubted the payer.

**Cause.** A node passed on the doubt of most of its outbound peers, and the deafness of most. It passed on nothing if some doubted, some were deaf, and neither group was a majority.
And after a peer had sent too many doubts, the node asked for the list again. It took the next change for the end of that list.

**Fix.** The deaf now count towards any doubt of the others. A peer that sent too many doubts is dropped once it has withdrawn half, and a new link brings the whole list.
The fuzzers and the attack search now state the feature bit. Without it, the node had ignored all that they said of doubts.

**Test.** `Vouching.ADoubtIsPassedOnIfTheDeafMakeUpItsMajority...` and `Vouching.APeerSomeOfWhoseDoubtsWereNotKept...` in tests/watch/vouching_test.cpp.

**Not a bug.** `swarm --shops --seed 120 --set network.pool_mb=0.1` reported `silent_rival`. A partition heals there, and its backlog fills the pools. No count reaches 10,000 ms.
The second promise excuses a backlog that does not fit a pool, and the shops' first promise has its excuses. The judge had that excuse for a time. It [needs none now](../reviewed-checks.md).

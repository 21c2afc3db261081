# Hostile peers delay payments on thin lines with deep queues

This is open. One hostile outbound peer should add at most 1.5 s to a payment (R31), and one honest peer should be enough (R24).

**Found by.** A tester of the [loans](echo-of-a-busy-wallet.md), on real nodes.

**How it shows.** A home node has eight outbound peers, and its line queues for up to 3 s. Most of these figures are from one run.

| line | hostile peers | slowest payment | before the loans |
| --- | --- | --- | --- |
| 1 Mbit/s each way | one that is idle | 0.6 s | |
| 1 Mbit/s each way | one that answers with junk | 4.0 s | 2.6 s |
| 0.5 Mbit/s up | one that requests the pool, from 0.6 s away | 4.1 s | 4.1 s |
| 0.5 Mbit/s up | the same from 1 s away | 7.0 s, and unready for 2.5 s | 5.4 s, and 1.5 s |
| 1 Mbit/s up | seven that request the pool | over 10,000 of 14,000 are late | the same |

**Likely cause.** A link's savings are 512 KiB or more, and nothing paces them. They fill such a line for several seconds.
A peer may also send [512 KiB of declined answers](honest-flooders.md) before that counts as a flood.
And a peer that leaves an `Itemize` unanswered is not measured again, so its loans don't stop for a queue. None of this has been traced.

**No fix was tried.** Pacing the savings needs a new rule for how a home node shares its line.

**Tests.** `test_one_hostile_peer_adds_little…` and `test_seven_greedy_peers…` in tests/known_issues/slow.py are expected to fail.
The junk has no test. In three later runs the node never asked that peer for it, and we did not find out why.

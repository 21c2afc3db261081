# The sides of many partitions name a busy key

**Found by.** [A trial](../attacks-on-quiet-links.md#partitions) at `71046305`. It is still open.

**How it showed.** Spies who noted on which side of each cut a key's payments surfaced named 34% of busy keys after eight cuts, and 97% after 24. The lab's estimators did not try that, so its verdicts were too kind.

**Cause.** A payment must be in time on its sender's side of a cut. So it surfaces there, whatever its route.

**Fix.** None. The lab now has [that estimator](../../lab/estimators/sides.hpp), and runs it whenever there is a partition.
`short-partitions`, whose keys pay every 6.6 s, still keeps the promise on seed 713, with 19.4%.

**What was tried.** `3eaa16d8` holds own payments for a while from the moment that any peer stalls. A node can't see a heal, since it has new peers by then. So the hold has a fixed length.
It can't see a cut at once either, so one variant also holds every payment for 2 s first. These are the test's ten cuts of 7 s among 90 nodes, on seeds 1 to 3.

| a sender holds its payments | named | slowest payment | late |
| --- | --- | --- | --- |
| never | 82, 97, 93% | 8.3, 8.4, 8.5 s | none |
| for 3 s | 68, 100, 92% | 12, 13, 27 s | 4 on seed 3 |
| for 7.5 s, which outlasts these cuts | 26, 61, 85% | 12, 18, 31 s | 18 on seed 3 |
| so, and always for 2 s first | 27, 46, 95% | 14, 22, 39 s | 37 on seed 3 |

None gets under 20%, and each breaks the second promise. One peer that stalls on purpose would also set the hold off.
And spies choose how long a cut lasts. With ten of 20 s on seed 1, the hold of 7.5 s left 78% named, against 89%.
Once a cut is well over 10 s, a payment is either late or surfaces on its sender's side. So no hold can keep both promises. A fresh key for each payment defeats the attack, but that is the wallet's choice.

**Cost.** In runs with a partition, the estimators search for origins twice.

**Test.** `KnownIssueWithTeeth.ManyPartitionsNameUnderAFifthOfBusySenders` is expected to fail.

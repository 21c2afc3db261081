# The sides of many partitions name a busy key

**Found by.** [A trial](../attacks-on-quiet-links.md#partitions) at `71046305`. It is still open.

**How it showed.** Spies who noted on which side of each cut a key's payments surfaced named 34% of busy keys after eight cuts, and 97% after 24. The lab's estimators did not try that, so its verdicts were too kind.

**Cause.** A payment must be in time on its sender's side of a cut. So it surfaces there, whatever its route.

**Fix.** None. The lab now has [that estimator](../../lab/estimators/sides.hpp), and runs it whenever there is a partition.
`short-partitions`, whose keys pay every 6.6 s, still keeps the promise on seed 713, with 19.4%.

We built no cure, since each that we could think of gives up the second promise. Holding a payment until the heal makes it late on its own side. Sending it across the cut is impossible. A fresh key for each payment defeats the attack, but that is the wallet's choice.

**Cost.** In runs with a partition, the estimators search for origins twice.

**Test.** `KnownIssueWithTeeth.ManyPartitionsNameUnderAFifthOfBusySenders` is expected to fail.

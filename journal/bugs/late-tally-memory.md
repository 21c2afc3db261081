# Late tallies ate a public node's memory

**Found by.** The review of `3fb37f5`.

**How it showed.** 118 strangers each sent one small tally, and took a node from 33 to 573 MiB. A larger pool made it worse.

**Cause.** Every entry that comes between a question and its tally is doubtful, and was kept until the round ended. The strangers answered late, and never ended their rounds.

**Fix.** A round keeps 8,192 doubtful entries for an inbound peer, and 32,768 for an outbound one. A bound for each bucket would not do, since the peer chooses how many buckets there are.
A tally that is honest and very late may have more buckets listed. The round also [has a deadline](answers-without-a-deadline.md).

**Test.** `Hinted.ATallyThatComesLateCostsLittleMemoryHoweverMuchThePoolHasGrown`.

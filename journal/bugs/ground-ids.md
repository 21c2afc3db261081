# Payments with colliding short ids got honest nodes banned

**Found by.** Already known at `3fb37f5`. The review of `3fb37f5` reproduced it.

**How it showed.** An attacker made 5,000 groups of 14 payments, each group with one short id. That took 20 CPU-minutes. A home node that caught up on them was banned by its honest peer.

**Cause.** A request is answered with every entry that has one of its short ids. The peer queued all those entries at once, and took a long queue for misbehaviour.
The asker also named a short id once for each payment that it lacked, and got the whole group each time. It charged its peer for those copies, so the ban could go either way.

**Fix.** The peer queues ids, and looks each up when its turn comes. The asker names a short id once in a request.
If it has had, or may have asked for, another payment with that short id, it adds the long id, and is sent only that one. This is a new, optional list at the end of `Request`.
It costs a look-up for each requested id, and eight bytes for each collision.

**Test.** `Collisions.AnAskerIsNotBlamedForHowManyEntriesMatch`, `Collisions.ANodeThatHoldsOneTwinIsNotSentItAgainWhenItAsksForTheOther` and `Collisions.ANodeThatLacksBothTwinsIsSentEachOnce`.

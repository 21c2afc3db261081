# A sender gave up too soon in a partition, and too late elsewhere

**Found by.** The review of `3fb37f5` found the leak in a partition. It traced the other two, which the swarm had found.

**How it showed.** In three ways. One partition of 8 s let spies that only listen name 28% of senders. In swarm seeds 142712, 612980 and 709151, a sender's waits added up to over ten seconds. In seed 702584, two hostile peers echoed a payment late, and the sender stopped.

**Cause.** Each wait had a limit of its own. The second hop got only what the first had left of 3.5 s, so the sender gave up before its stand-in did. A hop that was cut off counted as one that had swallowed the payment. The wait for the usual hop after an outage counted for nothing. And two witnesses were enough, however little time was left for tallies to undo an echo.

**Fix.** There is one deadline, 6.5 s after the acknowledgement. A stand-in gets a whole wait before it. A hop that is silent or gone does not count as an attempt. A payment that returns in the last 3 s needs most peers as witnesses, or it is launched at the deadline. [The protocol](../../docs/behaviour.md#the-stem) has the rules.

| 2,100 nodes, one seed | named, before and after | seconds to 99%, p99 / max, before | after |
| --- | --- | --- | --- |
| a partition of 8 s | 28.1%, 16.8% | 5.34 / 7.56 | 5.48 / 7.92 |
| spies.toml | 11.4%, 11.4% | 0.75 / 0.80 | 0.75 / 0.80 |
| black-holes.toml | 12.7%, 12.6% | 1.36 / 2.16 | 1.37 / 2.22 |
| dropping-spies.toml | 14.2%, 14.2% | 2.36 / 4.52 | 2.36 / 4.54 |

The cost is that a sender whose hops fail launches up to 3 s later than it did. That leaves less time if many nodes then fail at once. It may also try a third first hop.

**Test.** The suite `SendersDeadline`.

# A node in doubt of the time gave four wrong answers

**Found by.** Known at `749faea0`: three from outside checks of [the peers' time](liars-time-outlasted-them.md), and one from `swarm --shops`, seed 85011060.

| how it showed | cause | fix |
| --- | --- | --- |
| A liar that kept hanging up moved a wrong clock's time with each link. 300 sales had 4,800 `uncovered` a minute. | The node goes by the nearest of its peers' times, and forgot each with its link. | The lowest and the highest time linger for a minute. They only widen the range, so they hold the node nearer to its own clock, and nothing is acknowledged by them. |
| Three nodes covered a payment that had under two minutes left, both by their own clocks and by the chain's. | A peer gave its wall clock, which may be a minute off. That third time was neither of the two that a cover may go by. | `Clock` carries the chain's time. |
| Beside one silent peer, a node that was 30 minutes slow called an expired sale `covered`, though every other peer had given the time. | The veto protects what the pool takes, and covers went by the same time. | Nothing is covered while most outbound peers call that time over two minutes off. The promises to shops need most of them to be honest anyway. It takes most of them, or the blocks, to end that, so no one peer can make it flicker. |
| `at_ms` was three hours off at a node that went by its peers. | The store had one clock, for its stamps and for what it can't undo. | It has two. Nothing reads a stamp but the API, and the pool's test of whether a sync is due. |

| weighed | why not |
| --- | --- |
| Let peers that disagree count as a veto | A liar within two minutes of the others would still move the time. |
| Cover nothing while in doubt | Every boot with a right clock would take back all covers, throughout a halt of the chain. |

**Cost.** A liar holds a wrong clock's time for a minute after it has left, as it could by staying. A peer of `749faea0` still gives its wall clock. `Policy` has one more call, which does nothing by default.

**Test.** `PeersTime.ALiarThatComesAndGoes…`, `PeersTime.ItIsThatOfTheirBlocks…`, `PeersTime.NothingIsCovered…`, `PeersTime.ACoverEnds…`, `test_at_ms_is_right_at_a_node…` and `test_nothing_is_covered_too_near…`.

## What an outside check of that found

| how it showed, on real nodes | fix |
| --- | --- |
| One old block bore out a slow clock, as long as one liar of four peers did too. A sale with 29 s left had a count of 16 s. Each link of the liar ended the doubt, and with it all covers. So did the loss of all links. | The doubt lasts while most peers call the clock slow, and not only while all do. It takes most peers to end it again, or three blocks. |
| A liar that linked first was most peers for a moment. Older peers give no time, so nothing was covered until the blocks came. | A peer that has had 2 s and has not contradicted the time counts for it. |
| A node that went by its peers fell back on its slow clock when they left, and covered an expired sale. | Its own time is judged all along, and the verdict outlasts their links. |

So liars that are most of its peers now keep a node in doubt until its third block, even beside an honest one. The tests are `PeersTime.NeitherOneLiarNor…`, `PeersTime.NoCoverReturns…` and `AmongLiars.ALiarThatLinksFirst…`.

## What is left

Until the peers have given a time, a wrong clock looks like a right one. `covered` goes by it, with a count of 0, and so does `at_ms` of what the first catch-up brings.
`Clock` could go with the hello, but the first peer's bodies would still come before the last peer's time. There was no time to try that. `KnownIssue.NothingIsCoveredByAWrongClockBefore…` shows it.

A liar that gives a time under two minutes from the others' moves a wrong clock's covers by that much. Covers would need a time of their own, such as the peers' median. There was no time to try that. `KnownIssue.ALiarTakesNoMargin…` shows it.

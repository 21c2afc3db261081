# Public nodes with fast uploads throttled themselves, and each other

**Found by.** Not recorded.

**How it showed.** The outbound peers of a node with 200 Mbit/s answered 0.7 s late for two seconds. Afterwards it dropped over four in five of 500 stems a second, for more than 25 s.
In a network of nine nodes, every round trip grew to 0.6 s. No line was full, yet 10,000 payments were late. Without [the limit on uploads](public-node-on-a-slow-upload.md), none was.
And one stranger's flood of stems made a node on a thin line drop everybody's stems.

**Cause.** Late answers were taken for a queue on the node's own line, and it set a limit at half of what it happened to be sending. Three things kept that limit in force.
Stems beyond it were dropped even when no queue showed, so it was seldom in the way and hardly rose. A delay that had another cause never went away.
And a limited node answers late, so its peers set limits too.

**Fix.** Ordinary tallies no longer wait for a limit, and a limit goes by their round trips. It takes a queue of a second, or sockets that block.
It rises to whatever the node sends without a queue. A delay that stays the same while the node sends less is taken for distance, though [a limit may then stay](distance-lifted-a-limit.md).
Stems are dropped only while the queue is long, and only beyond each peer's share.

The cost is that a full line may get its limit a little later. `swarm --uploads` fails on 8 seeds of 300, against 11 before.

**What is left.** A delay of half a second on most links still stops a node's pushes for 5 s or more. One that is over a second and keeps changing still brings a limit.
A flood of stems from many links shrinks each share. A hundred strangers that subscribe at once fill a line of 1 Mbit/s for 7 s before the first sign, and the node loses its peers.
No rule that waits for late answers can be quick enough for that. The node would have to ask the kernel what it still holds, which was not tried.

**Test.** In the suite `PublicUpload`: `ThatIsFastDropsNoStem…`, `IsNotLimitedAllOverANetwork…` and `ThatAStrangerSwampsWithStems…`. `KnownIssue.AHundredStrangersThatSubscribe…` shows what is left.

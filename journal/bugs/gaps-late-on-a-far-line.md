# Gaps were late on a far line

**Found by.** An outside check of a day's run at `831a808e`.

**How it showed.** A shop's node with round trips of 0.6 s returned, having missed 30,000 payments that had expired. Its gaps took over 30 s.

**Cause.** Peers took turns for each id, so that no body would come twice. Those waits passed for late answers, which kept each batch at 512 ids.
And the node turned to listings only when the peer's budget ran out, however long the asking took.

**Fix.** An empty answer takes no line. So a peer that only denies gets growing batches, and waits for no other. Listings begin when the rest can't be asked for in 5 s.

Seconds until the last gap, with four peers, in the relay's test network:

| round trip, and ids | before | growing batches | and no turns | and earlier listings |
| --- | --- | --- | --- | --- |
| 0.3 s, 30,000 | 24 | 22 | 15 | 15 |
| 0.6 s, 30,000 | 32 | 28 | 18 | 12 |
| 0.6 s, 50,000 | 40 | 33 | 12 | 11 |
| 1.2 s, 30,000 | 56 | 40 | 34 | 34 |
| 1.2 s, 50,000 | 78 | 54 | 43 | 31 |

**The last two rows** were still late. A record of one link showed that no listing was ever asked for. That needed 8,192 denials which the peer's budget had yet to forgive.
It forgives 3,000 a second, and such a line brings hardly more. The node now counts the denials themselves. Round trips of 1 to 1.5 s are in time, with 5,000 to 100,000 ids.

**Cost.** The first batch that does have bodies may come from several peers.

**Test.** `Gaps.ThoseOfAnAbsenceOfAnyLength…` and `Gaps.ThoseOfAnAbsenceAreInTimeAcross…`.

# A payment that is due in ten seconds waits in a backlog

This is open at three times the peak. [Listing the newest first](../newest-first.md) has since cured most of it at the peak. The promises hold in a spike too (R5).

**Found by.** A developer, who ran the plans of `scripts/fault-runs` in the simulator with 150 ms on every link.

**How it showed.** Each plan has a heal, a restart or both, under heavy load. These are the late deliveries:

| seed, and `--cores` | payments a second | the world's usual latencies | 150 ms |
| --- | --- | --- | --- |
| 3, 5 | 3,000 | 0 | 25 |
| 17, 5 | 3,000 | 0 | 123 |
| 15, 14 | 9,000 | 231 | 481 |
| 20, 14 | 9,000 | about 20 | about 1,400 |

Those that we looked at were late by up to 2 s at the peak, and by up to 6 s at three times the peak.

**Cause.** A node has 30 s for a backlog. But a few payments in it are due in 10 s: those whose sender has just returned or was just cut off, and those made just as the node itself returns.
Nothing marks them. The node has its peers list their pools, and gets 2,048 ids from each in a round trip. We followed one node's messages in each of the last three runs.
In all of them the lists went on for 8 s or more, at that pace, long after most bodies had come. In seed 17, a payment that was made in the very moment of a node's return took 12 s to it.

**What was tried.** Nothing new. It is the limit that [a wiped sender meets](old-payment-timed-as-new.md), and that page says what failed.

**At the peak** it takes two faults that end together. `heal-at-the-peak` fails 3 of the seeds 101 to 125. The payments are a crashed sender's, from the middle of a backlog that fills a home line for 8 s.
A trace showed a lead: a whole round goes on listing for up to 5 s after the last body has come, and its last bodies come slowly. Its buckets stay unexplained, probably for entries that came around the time of the tally.
More unknowns in a bucket would explain them, but would let real differences pass unseen. That was not tried.

Seeds 3 and 17 were also [late on real processes](../late-checks.md), on a busy machine, and ten seconds after a heal. That may have been this bug.

**Test.** `test_what_is_due_in_ten_seconds…` in tests/known_issues/slow.py is expected to fail. It has the last three runs.

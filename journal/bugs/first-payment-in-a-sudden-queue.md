# A sudden queue sent a first payment to the second hop

**Found by.** The figures of [an earlier fix](silence-taken-for-a-black-hole.md). In `spike-on-thin-lines` spies still named nearly twice their share of the first hops.

**How it showed.** A spike filled a home line just as its node made its first payment. That did not come back in half a second, and went to the second hop too.

**Cause.** The timer allows for the median of the measured queues, and each peer is measured every 2 s.

**Fix.** The short timer holds only if some source has promptly answered a question that was asked after the stem left. One is asked every third of a second.

These ran on seed 81, and `black-holes` with 2,100 nodes. `3eaa16d8` has the last row.

| the second hop waits | named in the spike | `black-holes`: p99 / slowest |
| --- | --- | --- |
| as before | 15.4% | 0.96 / 3.0 s |
| **for a prompt answer to a later question** | 12.5% | 1.05 / 3.2 s |
| for any answer to a question 0.25 s later | 12.4% | 1.18 / 3.3 s |
| for the tallies, as after an earlier payment | 8.8% | 3.19 / 5.6 s |

**Cost.** A tenth of a second at p99 among black holes.

**What is left.** Spies who hold back just this payment still bring on the second hop. Only the last row stops that, since the sender sees the same as with a black hole. It triples the p99.

**Test.** `Hearing.AFirstPaymentThatWaitsInASuddenQueueIsShownToNoSecondHop`.

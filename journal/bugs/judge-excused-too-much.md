# The judge excused more than the promises do

**Found by.** The review of `3fb37f5`. The swarm found the rule with the opposite fault.

**How it showed.** By reading it against the promises. One rule had the opposite fault: `--shops` seeds 9200848 and 9210001 failed with no promise broken.

**Cause.** Each rule was written wide, to get one failing run past it.

**Fix.**

| it was | now | test |
| --- | --- | --- |
| Every payment of a payer over the cap was free of deadlines. | Only the surplus is. | `Settlement.OnlyTheSurplusOfAPayerOverTheCapIsExcused` |
| `never_covered` demanded cover for the surplus, which by definition is not covered. | It has the same excuse. | `HonestSale.OnlyTheSurplusOfAPayerOverTheCapNeedsNoCover` |
| Any fault anywhere lifted the 10 s for a silent rival. | Only if one of the two nodes may have missed a payment. | `SilentRival.AFaultLiftsTheTenSecondsOnlyIfOneOfTheTwoNodesMayHaveMissedAPayment` |
| `hit_rate_proxied` was never judged. | It is, with 1,000 such senders. | `Private.AThousandSendersWithASendProxyAreJudgedAsAKindOfTheirOwn` |
| Privacy was not judged if every sender's node went down. | It is. | `Private.ARunIsJudgedThoughEverySendersNodeWentDown` |
| Any repeat of a payment with fresh funds could be `unfunded`. | Only at a node that lacked a block. | `Settlement.ARepeatOfFreshFundsMayBeUnfundedOnlyAtANodeThatLackedABlock` |
| A crash within a second excused any `conflict` that had a rival in the plan. | The rival must have been sent. | `Settlement.ACrashExcusesNoConflictWithARivalThatWasYetToBeSent` |

The promises also excuse an empty disk while all of a node's seeds are down. The judge now knows that of a sender behind Tor too: `SendProxy.SeedsThatAreAllDownExcuseOnlyASenderOnAnEmptyDisk`.

The promises don't say which payments are the surplus. We first counted only the lower nonces that had been sent. Five of about 1,300 `--shops` seeds then failed: 800030, 800047, 800088, 800529 and 800946.
In the three that we traced, the late payment came after a dozen nonces or more that had been skipped or refused. No pool can promise to take such a payment. A payer could send ever lower nonces, each of which
would be the lowest, and nothing may be evicted. So a skipped nonce counts as the smallest payment, and all five pass. A payer that is not over the cap is still owed everything, whatever it skips.

**Test.** Those above, and `Settlement.ANonceThatAPayerOverTheCapSkippedCountsAsTheSmallestPayment`.

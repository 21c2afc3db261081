# Nodes that returned on long links refused wallets, and were slow to finish catching up

**How it showed.** `far-return-in-a-spike` failed 9 of the seeds 201 to 220, where 20 others had once passed. We suspected `LeftOff` and the reserve hop.
That was wrong: `da49afda` has neither, and fails five of six seeds.

## Three causes

1. **An upload that had carried little passed for a slow one.** After a restart its measured rate was zero, and after a partition it was a sixth of the line or less.
   Any own stems that waited then seemed to need seconds. A link that has shown no queue now counts at the rate that its window assumes.
   Also, a socket takes a trickle during a partition, so the link seemed to move and never to clear. That no longer counts while every source is silent.
2. **A new subscription reached back to the oldest entries.** At the peak, two seconds don't fit in one offer. The newest were left out, though they may be in no tally that the subscriber has had.
   The late payments had all been made in the moment of the node's return.
3. **Each part was a fifth of what the last had left.** So five peers each listed about 400 ids in a round trip, for five seconds. A part is now no smaller than the one before, up to a page.

| change | of seeds 201 to 220, pass | their mean catch-up |
| --- | --- | --- |
| Before | 11 | |
| The assumed rate | 18 | 9.1 s |
| That, and reaching back to the newest | 20 | 9.0 s |
| That, and parts that don't shrink | 19 | 8.5 s |
| All three | 20 | 8.4 s |

With the rule on silence too, 37 of the fresh seeds 301 to 340 pass. None has a late payment. The other three refuse 5, 6 and 15 payments.
That rule took the refusals of a 15 s partition at the peak from 1,021 to 127, summed over nine seeds. Five of those still have some, after the heal.

**Not kept: the assumed rate for the whole line too.** It cured two of the three seeds, and left 13 of the 127.
But it refuses too late on a line that is really thin. `Admission.ASlowPeerThatThenFreezes…` failed with it.

Since then [a backlog has stopped counting against an unmeasured upload](refused-after-a-heal.md). The fresh seeds 401 to 449 all keep every promise.

## Two regressions that were none

[The first figures](../newest-first.md#results) had 697 late in `far-return-in-an-overload`, and none in `wiped-sender`. But the very commit that recorded them gives others.

| commit | the overload: late on seed 20 | on seeds 21 to 25 | `wiped-sender`: late on seed 10 | refused there |
| --- | --- | --- | --- | --- |
| `185ce3b3` | 1,460 | 2,112 and 2,136, on two | 0 | 72,192 |
| `7a6debb0`, which recorded them | 4,216 | 3,037 to 4,832 | 66 | 0 |
| `da49afda` | 3,498 | 3,343 to 15,287 | 59 | |
| `e388099b` | 2,943 | 4,065 to 23,639 | 69 | 642 |
| With the three cures | 4,814 | 3,355 to 16,846 | 64 | |

So they must date from before that commit was put on top of [admission by lag](../admission-by-lag.md#what-remains). The old cap refused a third to a half of these payments, and the backlogs were that much smaller.
Now 9,000 a second nearly fill a line of 25 Mbit/s. One home node still lacked 75,000 payments when its pushes ended, 3.7 s before the deadline. No order of fetching brings those in time, unless [the due ones are marked](old-payment-timed-as-new.md).
Seeds with over 10,000 late first show between `7a6debb0` and `85b5b752`. That was not traced.

## Fresh seeds of the swarm

At `e388099b`, 5 of the 20,000 seeds from 63000000 fail, and 2 of the 300 of `--uploads` from 64000000. None loses a payment. All seven still fail.

| seed | broken | what is known |
| --- | --- | --- |
| 63000796 | 2 late | One spy swallowed both stems. Half of the public nodes lost power just after the sender's launch. |
| 63005972 | 8 late | A sender with Tor, and two public nodes, one just wiped. Its first stem arrived after 10 s. |
| 63013028 | 2 late | The sender was wiped, and so was half of a network with one seed, just after its return. |
| 63005397 | 10 told `proxy-down` | It came during a partition of 45%, just after wiped nodes returned. Not traced. |
| 63010533 | 3 told `queue-full` | A burst met a sender's cap of 16 KiB, while most public nodes were away. It passes with a larger cap. |
| 64000036 | 575 late, 5 refused | A busy public sender had a black hole as first hop. Its launches then waited 3 s for an upload of 2 Mbit/s. |
| 64000121 | 41 refused | A public node's upload of 1 Mbit/s was full, with three seconds of its own payments on their way. |

**Tests.** `Feeding.ASubscriptionThatReachesBack…`, `CatchUp.TakesAboutARoundTripForEachPart…`, `Faults.APartitionAtThePeak…` and `test_nodes_that_return_in_a_spike…`.

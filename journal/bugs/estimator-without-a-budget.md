# The simulator could take any amount of memory to score a run

**Found by.** Already known at `3fb37f5`. The review of `3fb37f5` reproduced it.

## How it showed

A run of 168 nodes with churn and spies took 107 GB, and was killed with no verdict. One of 30 nodes and 600 payments passed a gigabyte in seconds.

## Cause

The `restarts` estimator samples the unlikely ways to a clue, but followed every way through a relay for which a trial already had a rank. It kept a copy of the trial for each. Where relays keep being replaced, those ways multiply at every hop.

## Fix

Each key has a budget of steps and of ways. A key that exceeds it starts that clue again, and samples the ways through known relays too. If that is not enough it follows a sixteenth as many, and then a sixteenth of those. After that it is given up, and keeps the guess of `rivals`. The result has a note and `privacy.over_budget` when any key was thinned or given up.

A key within the budget is followed exactly as before. The budget grows with the number of suspects. On active-public.toml with all 14,000 nodes and 40 keys, the dearest clue took 4.3 million steps and 1.5 million ways. The budget there is about 30 and 4 times that. The tail is heavy, so a few of 1,000 keys may be thinned. That run was not repeated.

The first thinning costs no strength that we could measure. We forced it on every key of active-public.toml, with 600 nodes and 250 senders:

| seed | hit rate as before | with every key thinned |
| --- | --- | --- |
| 1 | 20.2% | 19.3% |
| 2 | 19.6% | 20.9% |
| 3 | 12.2% | 12.6% |

The run of 30 nodes now takes 13 s and 280 MB. active-public.toml with 200 public nodes was once stopped at 34 GB. It now ends, in 7.3 GB with all 12,000 home nodes, and in 2.7 GB with 1,200.

## Test

`Teeth.RelaysThatKeepBeingReplacedMakeTheTrialsThinnerAndNotEndless`, `TwoSenders.AKeyThatFitsNoBudgetHoweverItIsThinnedIsGivenUpAndCounted` and `Private.AnEstimatorThatReachedItsBudgetIsNotedAndExcusesNothing`.

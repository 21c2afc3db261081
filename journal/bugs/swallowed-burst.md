# A swallowed burst was launched too slowly

**Cured** by [the changes for thin uploads](../refusing-for-nothing.md#thin-uploads). The rest of this page is from before.

**Found by.** The swarm found seed 124328, by `3fb37f5`. Who found the other case is not recorded.

**How it showed.** Both first hops swallowed 2,000 payments while messages queued for a second on the sender's line. Most were launched over 10 s after their acknowledgement.
In swarm seed 124328, a sender on 1 Mbit/s launched a burst at its deadline, and 90 payments were late.

**Cause.** While its line is backed up, a sender rations further copies, since the first may only be waiting in the queue. It did so even when the payment had been out far longer than the queue could explain.
A rationed launch goes to one peer, and that could be the very hop that had swallowed the payment.

**Fix.** A payment that is past its deadline is not rationed once it has been out for 3.5 s more than two trips through the queue. If the copies lengthen the queue, the ration applies again.
A queue of 2 s or more can't be measured, so behind one the ration stays.
A launch goes to the payment's first hops last.

**Still open.** With other dice, that scenario has late payments in three runs of 200, by up to 2 s in the two that we traced. Both pass without the slow lines.
In both, a sender on 1 Mbit/s has hundreds of payments to send when a partition heals. Hostile peers echo them, or request them. Further copies to all its peers then keep its upload busy for five seconds.
The late payments reach their first honest peer only after that. No fix was tried. `test_a_burst_on_a_thin_upload…` in tests/known_issues shows it.

**Test.** `SendersDeadline.ASwallowedBurstIsLaunchedInTime…`, `SendersDeadline.TheOnlyCopyOfARationedLaunch…` and `SwarmFinding.ABurstThatIsLaunchedAtItsDeadlineIsInTime`.

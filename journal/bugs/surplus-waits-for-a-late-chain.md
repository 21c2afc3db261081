# A payment that was over the cap waited for a paused node's late chain

**Found by.** The swarm, in `--shops` seed 14109502.

**How it showed.** One payment was 0.7 s late at a public node that had been paused for 11 s. That node had not been wiped. Its chain's software posted no block for 10.5 s after the pause.

**Cause.** The payment was over its payer's cap at first, so most nodes declined it. They took it 25 s later, while this node was paused. This node took it only with its next block.
With a lag of 11, 12 or 14 s, the payment still comes 0.14 s after the chain starts. With no lag, or twice the cap, the seed passes.

So the node's old ledger keeps the payment out, though [the cap is loosened after a freeze](cap-of-an-old-ledger.md).
The node did not ask again for what it had declined before the pause. An overdue block gives the policy work, whose end brings that about. A freeze only loosened the cap, and no block counted as overdue after that.

**Fix.** A freeze that loosens the cap gives the policy such work too.

**Cost.** After a freeze, a node looks once more at what it has declined, as it does after each block.

With a lag of 8 to 10 s the same payment was up to 2.2 s late at nodes that were both wiped and paused. That was not traced.

**Test.** `LateChain.ANodeFetchesWhatItDeclinedForTheCapOnceItHasBeenFrozen`, and the seed in `test_a_payment_that_was_over_the_cap…`. Before the fix its scenario was also late on 5 of the seeds 1001 to 1116, which were not traced.

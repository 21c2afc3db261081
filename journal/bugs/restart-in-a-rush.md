# A node that restarted at a heal refused valid payments

**Found by.** Already known at `3fb37f5`. The review of `3fb37f5` traced it.

**How it showed.** Wallets sent 3,000 payments a second, and a public node restarted just as a partition healed. It refused 968 with `queue-full`, though its pool was under 4% full.

**Cause.** The payments that the partition had held back came in a rush. A node that had just started took three seconds of that for proof of an overload. `6921fda` added that rule, and shortened the two tests that it broke.

**Fix.** The rule is gone. A node that has just started spares steady wallets for ten seconds, like any other. The two tests have their long rushes again.

The test that came with the rule demanded a cut within 5 s of a start. No node can pass both, since it sees the same in each: steady wallets, and a pool that fills at over twice the peak. That test now allows the ten seconds too.

A node whose pool has never held anything, and which is level with its peers, knows that nobody paid before. It still cuts at once. Like any node, it then refuses a wallet that began less than 2.5 s before a rush, which is a known issue.

So a node that starts into a real overload takes all that its wallets send for 10 s longer. The simulator's runs of the four overload scenarios of `scripts/fault-runs` have as many late payments as before: one, on seed 10.

**A wallet that begins just before a rush.** We tried judging wallets by what they sent half a second before the rate rose, and not two seconds. `KnownIssue.AWalletThatBegins…` then passed, and the four overload scenarios did not change.
But where payments take longer to spread, the wallets that cause an overload look just the same, and are spared for ten seconds. We ran seed 15 of `scripts/fault-runs` in the simulator with a latency of 250 ms, after 6.2 s at 400 a second.
It took 116,886 payments where it had taken 73,643, and 2,636 took over 30 s where 26 had. So that was not kept. Nothing in a payment tells a node whether it was held back for seconds.

**Test.** `Overload.ANodeThatStartsDuringARushRefusesNothing` and `Overload.NorDoesOneThatWasFrozenAsASpikeBegan`.

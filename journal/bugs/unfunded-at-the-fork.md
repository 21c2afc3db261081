# A wallet was judged by the balance at a fork

**Found by.** Not recorded.

**How it showed.** A payer that both branches funded got `422 unfunded` during a reorganisation. That answer is final, so the wallet gave up.

**Cause.** A node takes a reorganisation in two steps, the rollback and then the new block, with a sync between them. It judged wallets all the while. The simulator takes both steps at once, so it never showed this.

**Fix.** In that time, a submission that the ledger or the pool would refuse is held. It is judged again when the new block is in. If its second runs out first, or 4,096 are held already, it gets `503 queue-full`.
A true refusal may so come up to 850 ms later.

A branch that comes as several blocks [needed more](unfunded-within-a-branch.md).

**Test.** `test_a_wallet_that_both_branches_fund_is_not_called_unfunded_between_them`, and `LaterAnswers.ARefusalHalfwayThroughAReorganisationIsJudgedAgainAtItsEnd`.

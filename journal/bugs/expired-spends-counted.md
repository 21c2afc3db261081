# Just after a start, expired payments still counted against their payers

**Found by.** A tester of the core.

**How it showed.** A node returned after its large pool had expired. For a tenth of a second, wallets with exactly enough money got `422 unfunded`.

**Cause.** The policy takes expired spends off its payers in a pass of many steps. A wallet's payment was judged afresh only if the pass had reached its payer already.

**Fix.** It is also judged afresh if the pass has yet to reach a payer that is due. That holds at the turn of each minute too.

**Cost.** Such a refusal reads the payer's spends once more.

**Left open.** A tester of the fixes found that this mends only a start. A node doubts a leap of its clock for two minutes, since expiry can't be undone. After a suspend it lags for under a second.
Meanwhile an expired payment is `seen`, and another with its nonce gets `409`. No cure has been tried.

**Test.** `Reviews.AWalletIsNotRefusedForSpendsThatAStartHasJustExpired`. `KnownIssue.JustAfterALeapOfTheClock…` shows what is left.

**Later.** [Chain time](../three-clocks.md) closed what this page leaves open, and that page says what remains without it.

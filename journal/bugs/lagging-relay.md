# A relay whose disk lagged swallowed every stem

**Found by.** Not recorded.

**How it showed.** A public node ignored all stems while its disk was behind. Its senders took it for a black hole, and showed themselves to other first hops.

**Cause.** A lagging disk counts as a full pool, and a node with a full pool took no stems. But only a launch needs room in the pool.

**Fix.** Such a node passes stems on. It ignores only those that end there, and the relay before it has a timer on those. The cost is their signature checks.

**Test.** `Embargo.AStemIsPassedOnWhileTheDiskLags`.

**Still open.** A *sender* whose pool takes nothing can't see its payment return. So it gives the payment to each of its three first hops. Waiting instead would make the payment late whenever the first is a black hole. `KnownIssue.ASenderWhoseDiskLagsShowsAPaymentThatGotOutToNoFurtherHop` shows it.

# A sender held its payment for as long as a peer kept a tally open

**Found by.** The swarm, by `3fb37f5`. The review of `3fb37f5` traced it.

**How it showed.** In swarm seed 133943, a public node's only live outbound peer was hostile. It offered the node's payments back, and never finished a round of tallies. The payments stayed at their sender, although honest home nodes were linked to it.

**Cause.** A sender does not blame its first hop while a peer has announced the payment and no tally has been checked since. Its own line may simply be behind. That excuse had no end.

**Fix.** The excuse ends in time for the sender to launch the payment within the promised ten seconds. The cost is that a sender whose download is that far behind launches a payment that was already out.

**Test.** `OwnPayments.OneThatAPeerHasAnnouncedWaitsForSomeTallyToBeCheckedButNotBeyondThePromise`. It replaces a test that demanded a hold of ten seconds.

# A lying seed and a round of bad exits chose nearly all of a sender's recipients

**Found by.** The swarm.

**How it showed.** Swarm seed 9506 had a late payment. Its sender had 523 recipients in a network of 12 public nodes.

**Cause.** Four of five circuits to an honest seed had hostile exits. They repeated the lying seed's list, so each of its 512 addresses had two votes.

**Fix.** No vote within one round can tell four bad exits from four good ones. But honest lists overlap about equally, and the liars' two overlap far more.
So what only one pair names is dropped, if it is over twice as much as any two others share. That takes four lists. With five, the liars have no say in that measure.
It costs some honest addresses if two seeds know far more nodes than all the others.

**What is left.** Two liars that stay under the limit still add their addresses. With 2,000 public nodes and six seeds, that is about a quarter of the list. With only four lists they can raise the limit, and add about 340.
They can then mark that sender's payments. Bad exits bring that about in one round of 2,000. Seeds that sign their answers would end their part, but operators would have to give a key with each seed.
`KnownIssue.TwoLiarsThatAddOnlyAFewRecipientsAreFoundOut` shows it.

**Test.** `Recipients.OneLyingSeedAndOneRoundOfBadExitsAddNoRecipient`, `TwoLiarsAmongTheFirstFourListsCannotFillTheList`, `ALiarThatNamesNothingUsefulGetsNoHonestPairDropped`, and `SwarmFinding.APaymentThroughTorIsInTimeThoughBadExitsAnswerForASeed`.

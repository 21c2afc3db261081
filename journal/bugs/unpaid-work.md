# A stranger could cause work that no budget paid for

**Found by.** Not recorded.

**How it showed.** Short ids have no salt, so an attacker can make a thousand payments share one. One message that named it 4,096 times then had the node read four million entries.
Offers, requests and lists all did that. Separately, a stranger could name every payment that outbound peers had brought and the pool had declined. One block then queued them all for that stranger, at up to 0.7 MB.

**Cause.** Each id was looked up by itself, and a look-up was taken to cost one entry. A block's ids were queued if the peer's queue had any room at all.

**Fix.** A message's ids are looked up together, so a group is read once. The link pays for that reading, and is not blamed for it.
Charging each id for its whole group was the obvious cure. But an honest peer that lists a group of 10,000 would then owe 6 MB, and lose its link.
The tables of declined and expired payments remember 16 with one short id. Tallies find any more, as they do beyond a quota.
A block queues no more for an inbound peer than its offers could. If there is more, a whole tally finds it, which takes an honest peer a few seconds longer.

A body or a stem still reads its group once. For a group of a thousand, that costs about as much as checking its signature.
`PoolMatch` has a new field, `count`. An embedder's own `Pool` must fill it in.

**Test.** `GroundGroup.IsReadOnceForAMessageHoweverManyOfItsIdsThatNames`, `Collisions.AStrangerPaysForTheEntriesThatItsLongIdsAreComparedWith`,
`Collisions.OnlyAFewExpiredHeadersWithOneShortIdAreRemembered` and `DeclinedFromAnOutboundPeer.ABlockQueuesNoMoreIdsForAStrangerThanItsOwnOffersCould`.

# A pool that a fast clock had closed gave wrong answers

**Found by.** A tester of operations.

**How it showed.** After the clock was put right, a lookup by id said `expired` of a live payment. Shops also got gaps for confirmed sales that peers held.

**Cause.** The table of expired ids keeps no expiries. And the relay took a fetched sale for expired, since the pool could not take it.

**Fix.** While the clock is behind what the pool has thrown away, a lookup says `404` in place of `expired`. A confirmed sale that is shut out goes straight to the shops' events.

**Cost.** Payments that have really expired get `404` for as long. If the fast clock made the events forget payments, a sale of that age is still a gap, since it must not be reported twice.

**Test.** `StoreOnDisk.NoLivePaymentIsCalledExpired…`, `Gaps.ShopsAreShownAPaymentThatAFastClock…` and `OneSale.APeerBringsNoSecondReport…`.

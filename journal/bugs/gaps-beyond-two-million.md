# Beyond two million missed payments, gaps were false

**Found by.** Already known at `3fb37f5`.

**How it showed.** A node missed more than 2,097,152 confirmed payments, which takes 12 minutes at the peak. The oldest were reported as gaps, though peers held them.

**Cause.** The relay's list of them is in memory, and so is the ledger's. The ledger also forgot ids that the relay still sought. Such a payment was then refused as spent when it came, and a restart left it out with no gap.

**Fix.** The relay hands what it has no room for to the store, where it waits. It gets them back when it seeks few others. What must have expired by then is a gap.
Before it asks for a payment that the ledger has forgotten, it reminds the ledger of its block. Doing so only when the payment came was tried first. On real nodes it had been offered and declined by then, and was never asked for. A restart finds them all again.

True gaps among those ids come up to 70 minutes later, and peers are asked for ids meanwhile.

**Test.** `Gaps.NoGapIsReportedForAPaymentThatAPeerHoldsHoweverManyOthersAreMissed`, and `CrowdedStore` in `tests/store/store_test.cpp`. An older test demanded a gap at the limit, and now demands the handing over.

They first waited in a file of their own, which [failed on a short disk](gaps-on-a-short-disk.md).

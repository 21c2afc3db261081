# Beyond two million missed payments, gaps were false

**Found by.** Admitted by the developers before this round.

**How it showed.** A node missed more than 2,097,152 confirmed payments, which takes 12 minutes at the peak. The oldest were reported as gaps, though peers held them.

**Cause.** The relay's list of them is in memory, and so is the ledger's. The ledger also forgot ids that the relay still sought. Such a payment was then refused as spent when it came, and a restart left it out with no gap.

**Fix.** The relay hands what it has no room for to the store, where it [waits in a file](../src/store/ledger/missed_queue.hpp). It gets them back when it seeks few others. What must have expired by then is a gap.
Before it asks for a payment that the ledger has forgotten, it reminds the ledger of its block. Doing so only when the payment came was tried first. On real nodes it had been offered and declined by then, and was never asked for. A restart finds them all again.

The cost is 48 bytes of disk for each, which is 1.6 GB after a day's absence at 400 a second. The event loop reads and writes that file, in pieces of 192 KiB and with no sync.
True gaps among those ids come up to 70 minutes later, and peers are asked for ids meanwhile. With under 256 MiB of free disk, they are gaps at once, as before.

**Test.** `Gaps.NoGapIsReportedForAPaymentThatAPeerHoldsHoweverManyOthersAreMissed`, and `CrowdedStore` in `tests/store/store_test.cpp`. An older test demanded a gap at the limit, and now demands the handing over.

**Still open.** The file is read on the event loop, so a stalled disk holds up the node: `KnownIssue.MissedIdsThatWaitOnDisk…`. A short disk makes false gaps: `KnownIssue.MissedIdsBeyondTheLimit…`.
The ledger's own files have the same ids. Reading them back on the ledger's thread would cure both, and was not built.

# A full disk gave a gap for a sale that a peer held

**Found by.** Not recorded.

**How it showed.** With under 32 MiB of free disk, a node fetched a confirmed sale and turned it away. The shop was told of a gap.

**Cause.** Shops heard only of what the pool took.

**Fix.** The node checks the payment and hands it to the shops' events, which report it if it pays a shop. It is then no gap. It is still asked for in turn, until the pool has room.
The cost is a signature check for each copy, and about 500 bytes of the disk's reserve for each sale.

**Test.** `Gaps.NoneIsReportedWhileTheDiskIsFullAndShopsAreShownThePayments`, and `OneSale.AnotherThatTheDiskHasNoRoomForIsReportedOnceThoughThePoolTakesItLater`.

Those events and the ledger's files can use up the reserve. The node then stops with `disk-failed`, and gives no wrong answer. With no room left, it could only leave out a sale or delete events that a shop has yet to read.

# A shop's own events filled a short disk, and the node stopped at every start

**Found by.** An outside check of a day's run at `831a808e`.

**How it showed.** A node with 10 MiB free caught up with 10,000 sales. It stopped with `No space left on device`, and again after a restart.

**Cause.** [A block asks for room](blocks-filled-the-disk.md) only for its ids. Its sales are fetched later, and their events take 20 to 40 times as much. The search of the pool for a new key asked for none either.

**Fix.** No such sale is taken up unless about 6 MiB would be left. The search pauses, and missed payments wait as they do at a node with no peer. Those that expire meanwhile become gaps, since their blocks could otherwise never be deleted.
Holding the events back in memory would be simpler, but nothing would bound that.

**Cost.** On such a disk, a sale can take over 30 s, with no gap until it has expired. The node is not `ready` then, and a watch's `complete_through` stays behind. `Pool` has one more method, with a default.

**Test.** `ShortDisk.SalesThatThePoolHasNoRoomFor…`, `ShortDisk.TheSearchForANewKeysSalesWaitsForRoom` and `Gaps.SalesWaitWhileTheirEventsHaveNoRoom…`.

# A late key was no gap for a reader with a cursor

**Found by.** Two outside checks at `a106f72f`.

**How it showed.** A node missed an order's key while it restarted, and got it after the confirmed payment had expired. The reader's cursor was still good, so it got no gap and never asked the other node.
A reader from a height missed a sale in the same way, if that expired during the search for its key.

**Cause.** Only the start of a walk from a height looked at when the keys had come.

**Fix.** The end of each search for keys that are not `fresh` puts `late-key` into the stream, if the pool has lost a payment that was confirmed since the watch began.
Telling it only when that height rises would leave the second of two late keys unreported.

`Watch` leaves the event out if the key reached another node in time, and that node has been read to the gap's height.

**Cost.** A program that adds keys without `fresh` on a live chain gets a gap for each addition. A reader from a height may get the gap twice.

**Test.** `test_a_late_key_is_a_gap_only_once_a_payment_that_was_confirmed_above_the_height_has_expired`, and the episode `its_key_came_late` of tests/process/test_failover.py.

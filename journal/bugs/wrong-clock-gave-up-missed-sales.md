# A wrong clock made a node give up sales that it had missed

**Found by.** A tester of the operator's tools, on real nodes.

**How it showed.** A node lacked a confirmed sale that its peer held. Its clock was two hours behind when the block came, or ahead just after. The shop got a gap, but never the sale.

**Cause.** The search ends 70 minutes after the block, and both times were read from the wrong clock.

**Fix.** After a start, peers are asked for five minutes at least. And a clock that is on probation ends no search for good. So after a long absence, a gap for the last blocks before it comes only once peers have been asked.

**Test.** `MissedAfterARestart.AreSoughtThoughTheClockWasHoursBehindWhenTheirBlockCame` and `MissedPayments.AreStillFetchedAfterAFastClockHasCalledThemExpired`.
A tester of the fix found that a start with an empty pool had no probation. `MissedPayments.AreStillFetchedAfterAStartWithAFastClockAndAnEmptyPool` covers that.

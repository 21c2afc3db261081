# One block under a fast clock kept all later ones on disk

**Found by.** A tester of a fix.

**How it showed.** A node took one block while its clock was years ahead. Four hours later it still had every block since, and every confirmed id that its pool lacked.
Only the caps of 128 generations and two million ids would have ended that.

**Cause.** Generations go in order, each 80 minutes after its last record. That one's time never came.

**Fix.** While a generation is dated ahead of the clock, its age is counted in the later generations that the clock has filled, at five minutes each.
Dating it back would be simpler. But then a clock that fell behind for a moment would make every generation seem old.
A generation that was opened under the fast clock also closes five minutes after the clock is put right.

The cost is that such a generation stays about ten minutes longer than others.

**Test.** `SmallLedger.OneBlockUnderAClockThatIsFarAhead…`.

A tester of the fix found the same after a start under a fast clock, which dated the search for missed payments ahead. That hold now ends when the clock goes back. `Strays.ThatAStartUnderAClockThatIsFarAheadFindsKeepNoBlocksForLonger` tests it.

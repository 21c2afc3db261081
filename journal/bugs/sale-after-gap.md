# A sale that turned up after its gap was never shown

**Found by.** The review of `3fb37f5`.

**How it showed.** A block confirmed a payment that no node held, so every node reported a gap. Then the sender's node came back, and all public nodes fetched the payment. A third of the shops still never saw it, if a reorganisation came at that moment. A sale was lost in the same way if the shop's clock leapt ahead while its block came: the node fetched it, took it for expired, and did not ask again.

**Cause.** A peer that had answered once was never asked again. The node relied on the peer's tallies to mention the payment later. A reorganisation or a leap of the clock starts those over, and a whole tally leaves out what is confirmed.

**Fix.** After a gap, every peer is asked again each 10 s, until the payment must have expired. That covers any reason for which the first answer was no. It costs each link under 1 kB a second while there are gaps, because only about 2,048 ids are asked for in a turn. With more, a single payment waits 10 s for each 2,048. Each one that is found lets two more be asked for at once, so a backlog that has turned up comes quickly.

**Test.** `Gaps.AreFilledByAPeerThatHadDeniedThePaymentAndDoesNotMentionItLater`, `Gaps.APaymentThatWasTurnedAwayDuringALeapOfTheClockIsFetchedAfterIt` and `Gaps.AreAskedForAgainInTurnAndAtABoundedRateHoweverManyTheyAre`. An older test demanded that peers are left alone after a gap. It now demands exactly one request in 10 s, and none after the expiry.

**After a long absence.** A node that was away for hours has up to two million gaps, nearly all expired. Their turns took longer than a payment lives, so a new gap was in effect never asked for again. Up to 512 of the newest are now in every turn, within the same 2,048. `Gaps.TheNewestAreAskedForInEveryTurnHoweverManyALongAbsenceHasLeft` tests that. An older gap [needs more](old-gap-filled-late.md).

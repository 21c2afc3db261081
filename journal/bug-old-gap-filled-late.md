# A sale behind thousands of gaps was fetched late

**How it showed.** A node had 40,000 gaps. A peer got the payment of an old one just as the chain reorganised. The shop saw it minutes later.

**Cause.** A peer's next tally mentions such a payment. But after a reorganisation or a leap of the clock that is a whole tally, which leaves out what is confirmed. The gap then waited for its turn, at 2,048 ids in 10 s.

**Fix.** After each whole tally, that peer is asked for every gap again, as a new peer is. The cost is about 4 bytes for each gap, on each outbound link, at up to 2,560 ids a second.
So 30 s are enough for some 70,000 gaps. Beyond that the newest come first.

**Test.** `Gaps.AGapIsFilledInTimeHoweverManyFollowIt`. It used to have a scripted peer that never mentions anything. No honest peer is like that, and only asking for every gap every 30 s could find its payment. It now has a real relay.

# Peers' clocks kept an honest sale's count at 0

**Found by.** The outside check of the promises.

**How it showed.** In `soak.py clocks 9201`, clocks are up to four minutes off. Some covered sales stayed at 0 ms, even at a node whose own clock was right.

**Cause.** Each such sale rested on a payment with under five minutes to live. Peers with fast clocks called it too near its expiry to be covered, and reported that as a doubt. Slow clocks did the same to a payment that was dated far ahead.
A second cause showed once that was mended. When a peer withdrew a doubt of a later spend, the count of an earlier one began again, if that had been doubted in the last minute.
The rest were at a node whose clock was four minutes slow, and had expired at most of its peers. That count must not run, since most peers do not hold the payment. The soak's judge was wrong to demand it.

**Fix.** A payment's own expiry is no longer a reason for a doubt. The shop judges that by its own clock, and the peer would hear of a rival all the same. It costs nothing, and saves a doubt for each payment that nears its expiry.
A node remembers the two withdrawals apart.
The soak's judge demands a count only if the run has not expired at most of the node's peers. It still finds the seven real cases in the old record.

**Test.** `Vouching.AnHonestSaleCountsThoughThePeersClocksCallIt...` and `Vouching.TheEndOfADoubtOfALaterSpend...` in tests/watch/vouching_test.cpp.

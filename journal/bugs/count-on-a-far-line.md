# A shop's count keeps starting again on a far and lossy line

It errs on the safe side.

**Found by.** An outside check of real lines at `831a808e`.

**How it showed.** With round trips of 0.64 s and 2% loss, an honest sale was safe in only 21 to 36% of the answers. Without loss it was in all.

**Cause.** A peer vouches only while a finished round of tallies with it began within 5 s, and one retransmission can break that. A count needed one and the same majority for 10 s.
On real nodes the shop was `watching` throughout, and its count mostly fell back by seconds without reaching 0.

**Fix.** The node notes which sources were late together, and until when. A count reaches back over such a lapse if the others were a majority that vouched for that payment. So it still never reaches back past a 0.

**Cost.** Up to 16 small sorts for each count. When the sources change, or there are more sets than that, the old rule applies to the past.

**Left open.** With round trips of 2.2 s, most rounds are too old at once. At 1.5 s a count lasts in the test network, under a light load. Real lines that long were not run again. No cure was tried: `KnownIssue.ACountLastsAcrossRoundTrips…`.

**Test.** `Vouching.ACountLastsWhilePeersAreLateInTurn…`, and `test_a_count_lasts_on_a_far…` on real nodes, where 198 answers of 198 were safe.

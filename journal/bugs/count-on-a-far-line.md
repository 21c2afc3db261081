# A shop's count keeps starting again on a far and lossy line

This is open. It errs on the safe side.

**Found by.** An outside check of real lines at `831a808e`.

**How it showed.** With round trips of 0.64 s and 2% loss, an honest sale was safe in only 21 to 36% of the answers. Without loss it was in all.

**Cause.** Not confirmed. A peer vouches only while a finished round of tallies with it began within 5 s, and one retransmission can break that. A count needs the same majority for 10 s.

**Fix.** None was tried.

**Test.** `test_a_count_lasts_on_a_far…`, which is expected to fail.

# `best` and `covered` went by an old time

**Found by.** An outside check of shops and makers of blocks at `a106f72f`.

**How it showed.** The first answer after a pause listed an expired payment in `best`, or showed a cover that had lapsed. With a clock 45 s slow, `best` listed a payment that had expired before the newest block's `time`.

**Cause.** The policy was told the time only by the relay's next input, and a question could come first. And chain time overrules a clock only from a minute off, while `best` leaves 10 s.

**Fix.** The API tells the policy the time before it asks. `best` goes by the later of that and chain time, through the new `Policy::best_at`.
Dropping expired entries from the answer would serve every chain, but would leave the block short, and leave out their live rivals.

**Cost.** One reading of the clocks for each question.

**Test.** `test_the_first_answer_after_a_pause_goes_by_the_new_time` and `test_best_leaves_out_what_has_expired_by_the_blocks_time`.

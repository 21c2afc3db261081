# `best` left out all of a busy payer's payments

**Found by.** An outside check of shops and makers of blocks at `a106f72f`.

**How it showed.** With `--ledger open`, a payer's next nonce came after 10,000 later ones. `best` stayed empty through 35 blocks.

**Cause.** Past 10,000 spends, new ones wait for a review to sort them. Nothing asked for one.

**Fix.** The survey before each answer reviews such payers. It then rests for 5 µs a spend, so questions can't keep the node sorting.
Waiting for the next block would not help a maker that makes no empty blocks.

**Cost.** Such a spend may be left out during that rest: 50 ms for 10,000 spends.

**Test.** `test_best_has_a_next_nonce_that_came_after_ten_thousand_later_ones`.

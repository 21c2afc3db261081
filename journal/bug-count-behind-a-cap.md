# A sale that was covered late was not counted

**Found by.** The swarm.

**How it showed.** The scenario of `swarm --shops --seed 3300672` was run with 30 other seeds. In one, a payment was in every pool within 0.2 s, and two shops called it covered 26 s later.
After 20 s more, their counts were still under 10,000 ms. A shop would wait for the block, so nothing unpaid is shipped.

**Cause.** It has not been traced. The run still fails with clocks that agree. It passes with a sender's cap of 64 KiB instead of 16, or without the withholders, but either may only change the dice.

**Fix.** None yet, and none was tried.

**Test.** `test_a_sale_that_is_covered_late…` is expected to fail.

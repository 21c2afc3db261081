# Just after a fast clock was put back, a node still went by it

**Found by.** [The tenth outside check](../outside-checks/tenth.md), in the verdicts' plan `steps`, seed 20027.

**How it showed.** For about 0.15 s the node said `expired` and `bad-expiry`, and gave a `pending_nonce` that was taken.

**Cause.** The pool was told the time five times a second. A submission caught it up only if the clock had gone ahead, and a question never did.

**Fix.** Submissions and questions call `Relay::follow_clock` first, which catches up in both directions. With dated blocks, [a restart no longer goes by a fast clock at all](time-that-nothing-bore-out.md).

**Cost.** None that was measured.

**Test.** `test_the_first_answers_after_a_fast_clock_is_put_back_are_right`.

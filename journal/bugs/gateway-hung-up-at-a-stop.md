# A gateway hung up on waiting wallets at a stop

**Found by.** [The tenth check from outside](../outside-checks/tenth.md).

**How it showed.** At SIGTERM, 20 wallets of 20 got no answer, though their payments had been taken.

**Cause.** Their answers were waiting for the beat, and the stop took them for answers that nobody reads.

**Fix.** Such an answer counts as unread only from its beat.

**Cost.** A stop may take one beat longer.

**Test.** `test_a_stop_lets_an_answer_wait_for_its_beat`.

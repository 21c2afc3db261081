# Damage to both copies of a payment could go unreported

**Found by.** Already known at `a106f72f`. The first case was found by reading.

**How it showed.** Damage that a running node met in the outbox was noted and never logged. Damage to the last second before a power cut was taken for a torn write, in silence.

**Cause.** The node asked the store for losses only at its start. A file's mark follows its sync by up to a second, and nothing vouches for the bytes past it.

**Fix.** `Store::poll` reports a loss when it is found, once for each file. A start logs unreadable bytes at the end of both copies, and says that they may be harmless. To tell those cases apart, each wallet would have to wait for a second sync.

A disk that drops both last writes whole, or both files, leaves what a node that never got the payments leaves. That [can't be noticed](lost-last-batch.md). A reader of the pool that gives its `epoch` is told if the pool's tail was lost.

**Cost.** A warning after some power cuts.

**Test.** `test_damage_to_both_copies_of_a_payment_under_a_running_node_is_logged`, and the test after it.

# `wallet watch` skipped payments after its node's folder was lost

**Found by.** A tester of the clients, on real nodes.

**How it showed.** The node came back with an empty folder. The watch went on, and showed neither new payments nor double spends.

**Cause.** It resumed after its last `seq`, but the new pool counted from 1 again.

**Fix.** Before it resumes, it asks for the oldest entry. If there is none as old as the last that it showed, it reads from the start.
It goes by `at_ms`, so a node that also comes back with a slow clock can still mislead it. A shop should use the events, which tell of a gap.

**A fault of the first fix.** A tester of the fix put the node's clock back between two sales. The watch then took the old pool for a new one, and showed both again at each reconnection.
Going by the latest `at_ms` that it had shown cured that. But another tester found that it then missed a wipe, if the clock had once been fast.
So it now looks first for the very entry that it showed last. `test_a_watch_shows_nothing_again…` and `test_a_watch_notices_a_new_pool…` test that.

**Cost.** Up to two requests for each reconnection. If the clock stepped back between two sales and the later one has expired, the earlier one is shown once more, with its id.

**Test.** `test_a_watch_shows_each_payment_once_through_a_restart_and_the_loss_of_the_nodes_folder`, in tests/process/test_cli.py.

**Later.** The guessing is gone. The watch gives the pool's [epoch](../pool-changes.md#noticing-a-wipe), which needs no clock.

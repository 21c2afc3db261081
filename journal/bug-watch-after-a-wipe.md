# `wallet watch` skipped payments after its node's folder was lost

**Found by.** A tester of the clients, on real nodes.

**How it showed.** The node came back with an empty folder. The watch went on, and showed neither new payments nor double spends.

**Cause.** It resumed after its last `seq`, but the new pool counted from 1 again.

**Fix.** Before it resumes, it asks for the oldest entry. If there is none as old as the last that it showed, it reads from the start.
It goes by `at_ms`, so a node that also comes back with a slow clock can still mislead it. A shop should use the events, which tell of a gap.

**A fault of the first fix.** A tester of the fix put the node's clock back between two sales. The watch then took the old pool for a new one, and showed both again at each reconnection.
It now goes by the latest `at_ms` that it has shown. `test_a_watch_shows_nothing_again…` tests that.

**Cost.** One request for each reconnection.

**Test.** `test_a_watch_shows_each_payment_once_through_a_restart_and_the_loss_of_the_nodes_folder`, in tests/process/test_cli.py.

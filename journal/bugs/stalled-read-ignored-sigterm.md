# A node whose event loop waited for the disk ignored SIGTERM

**Found by.** Already known at `a106f72f`.

**How it showed.** While a read of an old payment hung, neither a first nor a second SIGTERM ended the process.

**Cause.** [The limit on a stop](hung-disk-outlasted-the-stop.md) began when the event loop heard the signal.

**Fix.** A thread of its own hears the signals and counts the 20 s. A second signal ends the process at once. That thread logs while the loop runs, so the log now has a lock.

**Cost.** One more thread, which sleeps.

**Test.** `test_a_node_whose_event_loop_waits_for_a_read_heeds_sigterm`.

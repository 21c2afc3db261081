# One failed node halted a processor that had two

**Found by.** Two outside checks at `a106f72f`.

**How it showed.** In five ways.

- `Watch` never left a node whose disk hung.
- In TypeScript, each `add` waited out its own timeout behind a frozen spare.
- In Python, one try at a frozen spare held every caller for up to 65 s.
- A wiped node's `401` was raised from `add` and `pages`.
- The processor asked a frozen node about each `safe` sale in turn, inside its database's transaction.

**Cause.** Callers made the requests to every node themselves, and only a timeout counted as a node's failure.

**Fix.** Each node has a sender in the background, which tries a failed node with an empty request. A caller waits for no node that has failed, or has been silent for 2 s. Any refusal is that node's failure, and is raised only if all refuse.
The reader leaves a node that does not catch up, by statuses that the senders have fetched. The processor asks outside its transaction, and stops at the first failure.

**Cost.** A thread for each node in Python, while it has work. A spare that takes over 2 s for a request gets some keys late.

**Test.** `test_a_large_change_does_not_wait_out_its_long_timeout_at_a_frozen_spare`. Also `test_orders_do_not_queue_behind_a_frozen_spare`, `test_the_processor_asks_a_failed_node_once_and_outside_its_transaction`, and the episodes `its_events_wait_for_the_disk` and `it_has_another_token`, all in tests/process/test_failover.py.

# A `confirmed` from half a backlog outlived a change of nodes

**Found by.** An outside check at `a106f72f` that followed up other checks' suspicions.

**How it showed.** The processor read a full page with `confirmed`, and its node failed before the page with `unsettled`. The spare had never had that payment. The order shipped unpaid.

**Cause.** A node tells nothing of a payment that it never had, and `Watch` did not say that it had changed nodes.

**Fix.** A page says `starts_over` when it is read from a height. The processor then forgets the states of its unshipped payments. Heights move only with a page that is caught up, and the processor ships all that is confirmed in that same transaction. So whatever still holds is told again.

Asking by id before each shipment would cost a request for each sale, and a node forgets old payments.

**Cost.** Programs on `Watch` must act on the new flag.

**Test.** The episode `the_spare_never_had_it` of tests/process/test_failover.py.

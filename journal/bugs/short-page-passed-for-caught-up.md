# A short page passed for caught up

**Found by.** An outside check of shops and watches at `a106f72f`.

**How it showed.** With a second for each sync, the processor shipped for a payment that its node already called `replaced`.
Twice more, it moved its height past a sale whose events were unsynced, or that a late key's search had yet to find. The node then crashed, and the sale was missed with no gap.

**Cause.** Both clients took any page of under 5,000 events for the stream's end. But such a page ended at the last synced event.

**Fix.** The node says `caught_up` itself. After a request it notes the first moment at which every change has its event, and waits until the page reaches that event. A rollback meanwhile makes it note a new moment.
The page also has `watching`, `height`, `hash` and `complete_through` of that moment, so the clients no longer date a page by a separate status.

Counting only an empty page needs no change to the node, but a busy watch may never give one. A flag with no wait would fail there too.

**Cost.** A watch's page waits for a sync, and for up to 4 s on a troubled disk. A lone node that stays slower than that ships only in a lull. The clients need a node of their own release.

**Test.** `test_a_page_is_caught_up_only_if_no_event_is_left_out_or_waits_for_the_disk`, and the episodes `its_undoing_waits_for_the_disk` and `its_events_wait_for_the_disk` of tests/process/test_failover.py.

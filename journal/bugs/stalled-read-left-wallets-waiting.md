# Wallets got no answer while the event loop waited for a read

**Found by.** Already known at `a106f72f`.

**How it showed.** A read of an old payment hung. Submissions, batches and a gateway's guests then waited for as long as it did.

**Cause.** Only the event loop could refuse a wallet.

**Fix.** The sockets' thread now sees when the loop is in a call to the disk. It gives `503 queue-full` to a submission that has then waited 0.9 s, and to later ones at once, so that retries don't pile up.
A general limit on the loop's answers would also cover a long turn. But it would refuse wallets whenever the machine is short of CPU, and a repeat that is owed its `202`.

The loop itself still waits, so peers take the node for paused. Reads that give up (`RWF_NOWAIT`) were weighed. They would free pages and peers' requests, but [not a policy's reads](left-open-in-the-store.md), nor the opening of a file.

**Cost.** A timer every 50 ms while wallets send. During such a stall, a repeat of an acknowledged payment gets the `503` too. The metrics do not count these refusals.

**Test.** `test_a_node_whose_event_loop_waits_for_a_read_answers_wallets`.

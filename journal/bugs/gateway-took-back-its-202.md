# A gateway refused for good what it had acknowledged

**Found by.** An outside record of clients' requests at `a106f72f`.

**How it showed.** A fork dropped the block that had funded a payer. The wallet repeated its payment, and got `422 unfunded` after its `202`. One block later the payment could be confirmed.

**Cause.** A repeat was answered from the disk only at the node's own API. At the gateway that would have shown which payments are the node's own.

**Fix.** The record notes whether a guest has submitted it, and only that counts at the gateway. A guest's first submission writes the body even of an own payment. Otherwise a stalled disk would tell the two kinds apart.

An overloaded node also did not search its disk for a repeat that had expired. It does now, since no new payment has.

**Cost.** Two more values of one byte in the outbox's records.

**Test.** `test_a_repeat_gets_202_though_a_fork_has_taken_its_funds_but_a_copy_of_an_own_payment_does_not` and `GuestsOnDisk.AGuestIsAcknowledgedAgainOnlyForWhatAGuestHasSubmitted`.

# A gateway that had been cut off told its payees of no gap

**Found by.** An outside check of the wallets at `a106f72f`.

**How it showed.** A gateway had no peers for a payment's whole life. A wallet that watched there all the time got neither the payment nor a `gap`.

**Cause.** The lists knew only of entries that the pool had had.

**Fix.** A cursor counts the gateway's gaps. One is added when no peer can supply a confirmed payment, when a snapshot is incomplete, and after each four minutes in which the node was not ready. Refusing readers while the node is not ready would have hidden the payments that it does hold.

An entry that an incomplete snapshot may have confirmed is now listed by its payer's account. The ledger's note of that snapshot can go while the entry lives.

**Cost.** On a chain whose blocks have payments that were never relayed, payees get a gap for each such block, as shops do.

**Test.** `test_a_payee_is_told_of_a_gap_when_a_block_confirms_what_no_peer_holds`, and in `Published`: `AReaderIsToldOnceOfAMissedPaymentAndOfALongTimeWithoutPeers` and `WhatAnIncompleteSnapshotMayHaveConfirmedIsListedAsSeen`.

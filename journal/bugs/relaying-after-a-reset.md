# After a reset of the ledger, own payments stayed `relaying`

**Found by.** An outside check of the operator's tools at `a106f72f`.

**How it showed.** A node was stopped just after it had paid, and its ledger was reset. The payments were then `relaying` until their block, though every peer held them.

**Cause.** With no ledger the node set them aside. Once an entry is open again, only a whole tally shows who holds it. The node asked for one after a rollback, or at a peer's hint. These peers had reopened nothing, so they sent none.

**Fix.** A node that reopens entries asks its outbound peers for a whole tally, as it hints to them.

**Cost.** Usually none, since peers reopen the same entries and hint anyway.

**Test.** `OwnPaymentSetAside.IsWitnessedOnceItIsOpenAgain…`.

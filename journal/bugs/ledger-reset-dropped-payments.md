# A reset of the ledger dropped open payments

**Found by.** The review of `3fb37f5`.

**How it showed.** An operator reset the ledger, as the documents advise. After the snapshot the node was `ready`, but lacked open payments that it had held. It refused them from its peers too.

**Cause.** Without a ledger no payer has funds, so every entry is set aside, even a confirmed one. Beyond twice the pool's size, the pool dropped them.

**Fix.** A node that starts without a ledger drops nothing that its pool held at that start. The outbox notes where the pool ended, so this holds if the node restarts while the ledger is being filled.
Those entries keep the disk that they had already, until they expire.

**Test.** `test_a_reset_of_the_ledger_drops_no_open_payment`, and `Safekeeping.WhatThePoolHeldAtAStartWithoutALedgerIsNeverDropped`.

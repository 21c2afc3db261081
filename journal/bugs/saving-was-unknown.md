# A payment that was being saved was called unknown

**Found by.** The review of `3fb37f5`.

**How it showed.** While a node's disk stalled, `GET /v1/transactions/ID` answered `404` for a payment that it relayed seconds later. A user who trusted that paid twice.

**Cause.** A payment in the outbox that had not been acknowledged was treated as unknown.

**Fix.** It gets `503 queue-full`, which the clients retry. `relaying` would be untrue, since that promises the disk. `wallet status` now says that a `404` proves no failure.

**Test.** `test_a_payment_that_is_being_saved_is_not_called_unknown`, in tests/process/test_paying_once.py.

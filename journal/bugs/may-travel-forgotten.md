# The clients said that a payment which had gone out could not travel

**Found by.** The review of `3fb37f5`.

**How it showed.** `submit` timed out. Called again, it was refused by a proxy, or for the expiry, and `may_travel` was false. That tells a wallet to sign afresh.

**Cause.** Doubt lasted for one call.

**Fix.** Each process counts the tries of each payment that no node has refused for good. `may_travel` is false only for a payment that it signed itself and that has no such try, or for bytes that no node takes.
So a saved payment that is refused is now in doubt, as is one that a proxy refused. The count covers the last 65,536 payments, and older ones count as saved.

**Test.** In tests/process/test_clients.py: `test_a_refusal_says_whether_an_earlier_call_may_have_got_through`, and the two tests after it.

# An answer that was cut short escaped from the clients as a JSON error

**Found by.** The review of `3fb37f5`.

**How it showed.** Behind a proxy, `submit` and `wait_until_safe` ended with an error that had no `may_travel`, though the payment had gone out.

**Cause.** An answer with no length ends with its connection, so the HTTP library could not see the cut.

**Fix.** An answer that is not a whole JSON document counts as no answer, and is retried.

**Test.** `test_it_asks_again_when_an_answer_is_cut_short`, in tests/process/test_clients.py.

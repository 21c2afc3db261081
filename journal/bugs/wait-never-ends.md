# `wait_until_safe` could wait for ever

**Found by.** The review of `3fb37f5`.

**How it showed.** It never returned for a confirmed payment that had passed its expiry. Python's also retried for ever on an id that ended in whitespace.

**Cause.** After the expiry, the node's answer has no payee or amount, and the clients then ignored its state. Python put the id into the URL as it was, and took the library's complaint for a network error.

**Fix.** The wait remembers the payment's terms. If it never saw them, it reads them from the payee's events, once the node has nothing left to fetch. That makes the node follow the payee.
If they are not there, or the node forgets the payment during the wait, it ends with the new error `Forgotten`. Python quotes the id, so the node refuses it.

A wait that starts after the node has forgotten the payment still lasts until its timeout. It looks the same as a payment that has yet to arrive.

**Test.** The three tests in tests/process/test_clients.py whose names start with `test_a_wait_`.

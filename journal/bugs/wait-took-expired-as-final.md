# The clients called a confirmed sale not paid

**Found by.** A tester of the clients.

**How it showed.** A shop's node crashed during `wait_until_safe`, and was back after the sale's expiry. The wait raised `NotPaid`. The sale's block came a second later.

**Cause.** Both clients took `expired` as final. But `confirmed` can follow it, and after a snapshot the node may never learn that the sale was paid.

**Fix.** On a chain's ledger, the wait goes on until the node has been `watching` for 65 s. It then raises `NotPaid` if the nonce is unspent, and otherwise `Forgotten`.
The first fix waited 5 s. A tester of it got `NotPaid` from a node whose clock was 20 s fast.

**Cost.** `NotPaid` comes 65 s later, so a shorter wait gets `TimedOut`. A wait that begins after the expiry does not know the nonce, and gets `Forgotten`.

**Test.** `test_an_expired_payment_is_not_paid_only_if_a_watching_node_has_its_nonce_unspent`.

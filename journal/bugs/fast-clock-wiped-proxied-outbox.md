# One start with a fast clock deleted proxied payments

**Found by.** The review of `3fb37f5`.

**How it showed.** A node held payments for its send proxy. It was started once without `--send-proxy`, while its clock was an hour ahead. The payments were gone for good.

**Cause.** The outbox had one flag for all its payments. To run without the proxy, the node had to empty it, and it trusted the wall clock to say that this was safe.

**Fix.** Each saved payment now says whether it is meant for the proxy. A node without one keeps those and does not send them, and warns of them at its start.
It gives them up only when they have expired by the wall clock, and it has also run for 70 minutes, the longest that a payment lives. The outbox has a new kind of record.

**Test.** `test_a_start_with_a_fast_clock_and_no_proxy_neither_sends_nor_loses_a_proxied_payment`, and `Safekeeping.WithoutItsProxyAPaymentIsWithheldUntilBothClocksCallItExpired`.

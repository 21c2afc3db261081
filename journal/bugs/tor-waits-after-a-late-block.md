# A payment through Tor waits long after a very late block

**Found by.** [An outside check of real nodes with send proxies](../outside-checks/proxied-senders.md) at `749faea0`.

**How it showed.** The recipients got the block that funds a payment 16.5 s after its sender. The payment came 14 s after that. Without the proxy it took 0.1 s.

**Cause.** Recipients drop such a payment in silence, and the sender tries after 10 s and then every 20 s.

**Fix.** None. Trying every 5 s was weighed. Each try goes by sixteen routes and replaces four, so it would quadruple the load of every stuck payment, and the recipients that a key meets. Having recipients hold it needs a bounded store for strangers' unfunded payments. Neither was built.

**Test.** `KnownIssue.APaymentThroughTorFollowsABlock…` is expected to fail.

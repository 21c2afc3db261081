# A start without the proxy stranded a payment, or was refused for a replaced one

**Found by.** An outside check of operations suspected the first. The second was already known.

**How it showed.** A payment had come back through the proxy. Then the pools of its node and its peers were removed, and the node started without `--send-proxy`. It said nothing, and never sent the payment. And a payment that a block had replaced kept such a start from succeeding.

**Cause.** The start asked what the outbox held. But a payment that the pool has lost returns to the outbox only a moment later, and a replaced one stays there.

**Fix.** It now asks the records which payments only the proxy can get out: those that are neither settled nor in the pool. A fork or a flood can add one while the node runs. It then logs `payments-withheld`, and the payment waits as it does for a proxy that is down.
Sending it by a direct link would name its sender.

**Cost.** After its pool is removed, a node needs `--send-proxy` until peers have brought its open payments back.

**Test.** `test_proxied_payments_that_every_pool_has_lost…` and `test_a_replaced_payment_stops_no_start_without_the_proxy…`.

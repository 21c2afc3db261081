# A sender that can't see its payment return

**Found by.** Not recorded.

**How it showed.** A pool that had dropped a payer's spends could not take that payer's own payment. The node stemmed it again every 20 s until it expired, though every peer held it.

**Cause.** A payment is back only when the pool has it.

**Fix.** If the pool can't take a payment, the node sends it no more once every source has shown it. It stays in the outbox, and goes on if a new source comes.
Fewer witnesses would not do. Such a node has no tallies to undo an echo, so two liars could make it lose the payment.

**Test.** `OwnPayments.AnOwnPaymentInADroppedRangeIsNotStemmedAgainOnceEveryPeerHoldsIt`.

**Still open.** A node whose disk lags subscribes to nothing, so at most two peers show it the payment. A lag that ends before the deadline of 6.5 s costs nothing (`SendersDeadline.ASenderWhoseDiskLagsForLess…`). After a longer one it tries further first hops, three at most. `KnownIssue.ASenderWhoseDiskLags…` shows that, and this fix does not cure it.
Such a node hears the same whether its payment is out, or was swallowed and echoed by two peers. In the second case it must send again. Asking its peers for the payment would name it.
Every node without room could go on subscribing to all its sources' offers. That was not built: a link's budget grows with the pool, so those offers would soon spend it.
Nor would it stop a spy. The node may have only one honest peer, so it must send the payment to any peer that has not shown it. A spy need only say nothing.

# A declined payment was never asked of the only peer that held it

**Found by.** The review of `3fb37f5`.

**How it showed.** A customer paid with money from the newest block. Two of his node's three peers got that block 4.5 s late. The third passed the payment on to them, and crashed.
The payment never left the customer's node again, though everybody was honest.

**Cause.** The two peers declined the payment, and remembered that. The customer's node is an inbound peer of theirs, and names a payment only once. That counted as dealt with.
After the block they asked only their outbound peers for it.

**Fix.** Each remembered transaction notes the peers that have named it, and they are asked too. That costs 16 bytes for each entry. Asking every inbound peer would also work, but a lagging chain would then cost each of them thousands of ids.

That let one block queue too much for a stranger, which is [since fixed](unpaid-work.md).

**Test.** `DeclinedFromAnOutboundPeer.IsAskedOfTheInboundPeersThatShowedItAndOfNoOther`. `DeclinedFromAnOutboundPeer.ThatThenCrashesStillReachesEveryNodeAfterALateBlock` plays the whole story on five relays.

# A sender with a closed pool did not send again to a peer that had lost its disk

**Found by.** A tester of a fix.

**How it showed.** A node's pool could not take its own payment. Its only peer took it, and then came back with an empty disk. The node never sent it again, so it was lost.

**Cause.** Such a node stops sending once every source has shown the payment. It remembered that by the peer's address, for good. It has no tallies that could show the loss.

**Fix.** For this purpose a peer's word counts only on the link that carried it.

The cost is that a peer which returns with its disk does not show the payment again. The node then goes on sending it, as it does after any change of peers,
until its pool opens or the payment expires. That shows its first hops whose payment it is. One hostile peer could already bring that about, by not showing it.

**Test.** `OwnPayments.AnOwnPaymentInADroppedRangeIsSentAgain…`.

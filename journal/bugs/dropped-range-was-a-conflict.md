# A wallet was told of a conflict that did not exist

**Found by.** A review of the known issues.

**How it showed.** A pool had dropped a payer's set-aside spends, and no longer knew their ids. A wallet sent a payment whose nonce lay between theirs. It got `409 conflict`, which says that the nonce is taken. It was free, and a wallet that goes on to the next nonce is stuck.

**Cause.** The pool must refuse whatever it may have delivered before. That refusal shared a line with the one for rivals.

**Fix.** The answer is now `503 pool-full`, so the wallet keeps the bytes and can try another node. It costs nothing. [The refusal stays](left-open-in-the-store.md).

**Test.** `SetAside.ThatThePoolHasDroppedMakesNoFreeNonceAConflict`.

# A payment through Tor was late if it overtook the block that funds it

**Found by.** A tester of the clients.

**How it showed.** A sender's node heard of a block half a second before the public nodes, and its wallet spent the new money at once. The payment reached its first pool after 10 s.
That took a wide key. Any other key was as late if the block came 4 to 5 s later.

**Cause.** A recipient drops a payment that it can't fund. The chain has 5 s to post a block, but the sender's last try within the promised time was after 4 s. A wide key with twelve recipients left even that out.

**Fix.** Every payment that can't widen its key goes again after 5 s. So does one that was on its way when its key was widened. That still does not depend on what has come back, or on when the node heard of a block.
Recipients could have kept such payments instead, but strangers can make any number of them for free.

**Cost.** A wide key sends twice the bytes, on the same circuits. A busy key's second try is a second later than it was.

**Test.** `ProxiedPayments.EveryKindOfKeySendsAgainOnceItsRecipientsMustHaveTheFundingBlock`.

# Own payments beyond the shelf were given up

**Found by.** Already known at `3fb37f5`. The review of `3fb37f5` reproduced it.

**How it showed.** A block spent the nonces of 17,000 own payments that had not got out. The chain then dropped that block, and 616 of them were never sent.

**Cause.** The shelf held 16,384 payments. Beyond that, one whose nonce was spent was deleted.

**Fix.** Every such payment stays on the shelf until it expires. Those beyond 16,384 count against the limit on own payments, so wallets are refused before memory runs out.
Somebody who can use the API, and has the chain replace some 82,000 unsent payments, can so keep other wallets out until those expire.

**Test.** `StrandedOwnPayments.ThatABlockReplacedAreAllKeptAndWalletsAreRefusedInstead`.

# The second half of a snapshot replaced a paid sale

**Found by.** A tester of the store, on real nodes.

**How it showed.** A node was away for 72 minutes, and then got a fork by snapshot. The payer's account followed in the next block, as it may. The new branch had confirmed a sale too long ago to list it. The sale's events ended `expired`, `replaced`.

**Cause.** After the first half, the nonce looked unspent. The `expired` event noted that at the snapshot's height. So the second half looked like a later spend by a rival.

**Fix.** If a payment had expired when the last snapshot came, its nonce is noted as unspent only below that snapshot. No account replaces it after that, as was already so without a fork.

**Cost.** If a rival does take that nonce later, the sale stays `expired`.

**Test.** `OneSale.ItIsNotReplacedByAnAccountThatFollows…` and `OneSale.ItIsNotReplacedAgainByTheRest…`.

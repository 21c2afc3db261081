# After a reset, an expired sale stayed `replaced`

**Found by.** A tester of the clients.

**How it showed.** The ledger was reset, and the new branch had not spent the nonce of an expired sale. That sale's last event stayed `replaced`.

**Cause.** A reset froze every old outcome, since an empty ledger can't judge them.

**Fix.** Once the chain says that the ledger is current, each such sale is compared with its account. If the nonce is still spent, the sale is from then on followed like any other that is replaced.
At first it was not, and a tester of the clients found that a later fork left it `replaced`.

**Cost.** One walk over the reported sales.

**Test.** `OneSale.AnOldReplacementIsTakenBackIfItsNonceIsUnspentAfterAReset` and `OneSale.AnOldReplacementThatOutlastsAReset…`.

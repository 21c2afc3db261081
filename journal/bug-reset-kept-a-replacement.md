# After a reset, an expired sale stayed `replaced`

**Found by.** A tester of the clients.

**How it showed.** The ledger was reset, and the new branch had not spent the nonce of an expired sale. That sale's last event stayed `replaced`.

**Cause.** A reset froze every old outcome, since an empty ledger can't judge them.

**Fix.** Once the chain says that the ledger is current, each such sale is compared with its account. That is done once after each start.

**Cost.** One walk over the reported sales. A later reorganisation is noticed for them only after the next start.

**Test.** `OneSale.AnOldReplacementIsTakenBackIfItsNonceIsUnspentAfterAReset`.

# A crash turned a confirmed sale into a replaced one

**Found by.** The review of `3fb37f5`.

**How it showed.** A node was off for two hours after a sale. When it trusted its clock again, the next block deleted the old ledger file. It was killed within the next second, and then told its shop that the sale was `replaced`.

**Cause.** The ledger deleted by the minute that the pool had expired in memory. The pool wrote that minute down a second or two later. After the crash the pool had the payment again, with its nonce spent and no block to confirm it.

**Fix.** The ledger and the log of events now delete only by a minute that the pool's disk has. Old files go one block later at most times. No format changed.

**Test.** `OneSale.TheLedgerKeepsItsBlockUntilThePoolsDiskKnowsThatItHasExpired`, in `tests/store/shop_events_test.cpp`.

# A reset of the ledger during an upgrade gave no gap

**Found by.** A tester of operations suspected it, and a test confirmed it.

**How it showed.** An operator stopped an older node, removed `ledger-*`, and started the new version. Shops got no `ledger-reset`, and their recent sales stayed `confirmed` with no block behind them.

**Cause.** A start tells a reset by a note that the ledger has had a block. Older versions kept no notes.

**Fix.** With no notes, any payment that shops know as confirmed or replaced shows that there was a ledger. If there is none, the reset takes nothing back. It costs nothing.

**Test.** `OneSale.AResetOfTheLedgerIsAGapThoughAnEarlierVersionKeptNoNoteOfHavingOne`.

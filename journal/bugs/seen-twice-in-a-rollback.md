# A sale that returned to the pool during a rollback was `seen` twice

**Found by.** An outside check of the operator's tools and the stored data at `96436352`.

**How it showed.** The pool had been removed, and a fork came while peers brought its sales again. Over a third of 10,000 got a second `seen`, and no `unsettled`.

**Cause.** A new entry's record is sought on disk only if the ledger calls it confirmed. The rollback had taken it from the ledger, and had yet to bring its record back to memory.

**Fix.** During a rollback the disk is always searched, for own payments too.

**Cost.** One lookup for each new sale or own payment, while a rollback lasts.

**Test.** `OneSale.IsNotSeenAgainIfItReturns…`.

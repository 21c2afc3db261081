# An own payment was `seen` once its record was given up

**Found by.** The store's model, on fresh seeds, before `a106f72f`.

**How it showed.** After a leap of the clock, or a day under a fast one, a payment that no peer had shown was `seen`.

**Cause.** There were two. A leap gave up a record whose entry the pool still showed. And the relay went on sending what the outbox had given up.

**Fix.** A record stays while the pool shows its entry, and the outbox tells the relay what it gives up.

**Cost.** None.

**Test.** `StoreModel.ALeapGivesUpNoRecordThatThePoolStillShows` and `StoreModel.AnOwnPaymentThatOutlivesItsRecordIsNotSeen`.

# A late block was a gap, though the node had had its payments

**Found by.** A reading of the documents and the journal at `a106f72f`.

**How it showed.** Shops got `missed-payments` needlessly in three ways:

- A payment to somebody else expired, the node restarted, and a block then listed it.
- A sale was one of over 131,072 that had expired.
- A crash in a fork cost [the note of a payment that came late](fork-forgot-late-arrivals.md).

**Cause.** Only a ring in memory knew that the pool had had a payment. And a sale that had left memory was never looked for on disk.

**Fix.** The shops' log notes each payment that is no sale, and that expires unconfirmed or comes after its block. The pool deletes its file only after that. A gap first asks the log, which also brings back a sale that was crowded out.
A note counts for nothing if a key's own stream began after that payment's expiry. At first it did, and an outside check showed that hiding a true gap.

The model, without its excuse, found two more ways. A crash could cost the ledger's note of a latecomer, so a start now writes that again (seed 3258). And an own payment to a key that was followed only after its expiry is now told as a sale, since the node has its bytes (seed 1741).

**Cost.** 56 bytes of the events' log for each such payment, and 8 of memory. They push older events out sooner, but never those within a stream's share. On a full disk no note is made.

**Test.** `test_a_late_block_of_payments_to_others…`, `ShopEvents.ALateBlockConfirmsASaleThatAFloodCrowdedOut`, and those two seeds.

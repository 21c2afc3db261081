# A fork inside the first snapshot made the pool drop funded sales

**Found by.** An outside check of the core at `1e7d734a`.

**How it showed.** A node held over twice `--pool-mb` of payments, and got a snapshot with a parent of zeros. A quarter of its open, funded sales then stayed unlisted and uncovered.

**Cause.** The rollback empties every account, so every entry is set aside for a moment. The pool was held to its limit on those before the new block had been applied.

**Fix.** The pool drops nothing from a rollback until the relay has reviewed the block that follows it.

**Cost.** Set-aside entries may exceed their limit for that moment.

**Test.** `Dropping.NothingGoesBetweenARollbackAndTheReviewOfItsBlock`.

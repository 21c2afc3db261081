# An entry was called `replaced` once an incomplete snapshot was forgotten

**Found by.** The store's model, seed 7201070.

**How it showed.** A fork set an entry aside, and an incomplete snapshot then spent its nonce, under a clock that was hours behind. Later the pool listed it as `replaced`, though that snapshot may have confirmed it.

**Cause.** Such a snapshot is kept for each entry that it sets aside. This one was set aside already, so the ledger never heard of it.

**Fix.** An incomplete snapshot is also kept until all that the pool held at the time has expired.

**Cost.** None under a right clock, since a block is kept for longer than any entry lives.

**Test.** `StoreModel.ASnapshotIsKeptForAnEntryThatWasSetAsideBeforeIt`.

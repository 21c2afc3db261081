# A snapshot that left out a sale made it `replaced`

**Found by.** Already known at `3fb37f5`.

**How it showed.** A snapshot showed a payer's nonce as spent, and did not list the sale that had spent it. The shop was told `replaced`, and so was the wallet. The sale had been paid.

**Cause.** The node took a snapshot's list of ids to be whole.

**Fix.** The ledger counts. If a snapshot's accounts show more spends than it lists new ids, it is *incomplete*, and shops get the gap `skipped-blocks`.
A payment whose nonce it spent is then not called `replaced` until the pool holds the confirmed rival. It stays `seen`, is not covered, and expires.
The cost: a snapshot makes the ledger's thread read its last 80 minutes of blocks, to tell new ids from repeats. An incomplete one adds its spending accounts to its record on disk. `Chain` has the new, optional `spends_between`.

The count covers only accounts that the node knew, since a chain may open one at any nonce. So listed payments of new accounts can make up for one that is left out.
No node can then tell that snapshot from a whole one in which an unseen rival spent the nonce: both have the same accounts, and ids that the node has never had.
So those payments are counted as peers bring them, and the gap follows if too few ids are left. By then the sale may have been called `replaced`. [The count survives a restart](spare-ids-forgotten.md).
Counting new accounts from nonce 0 would give a gap for nearly every true snapshot of a chain that opens them at 1.

The first fix looked for the rival in the pool each time. When the rival expired, a sale that was rightly `replaced` became `unsettled`. The ledger now records the replacement as soon as the rival comes.

**Test.** `OneSkippedSale`, in `tests/store/shop_events_test.cpp`, and `StoreOnDisk.NoPaymentIsCalledReplacedByASnapshotThatMayHaveLeftItOut`.

# A pool that had lost entries was closed for 70 minutes, or for good

**Found by.** Already known at `a106f72f`.

**How it showed.** After a repair that left a gap, the node refused all wallets and was not `ready` until the lost entries must have expired. Without either manifest it stayed so until its files were removed. Without the segments too, it did not start.

**Cause.** Nothing says which ids a gap stands for, so any payment might be a second delivery. The pool kept them all out, to spare the readers of `/v1/pool`.

**Fix.** The readers are told instead, and the pool opens at once. The manifest has a base, which is added to each `seq` that is shown. It leaps before a gap is written. An `after` outside the new range gets `409 unknown-cursor`.
The manifest no longer needs each segment's latest expiry, so that has gone, with the writes that it caused.

Three other ways were weighed. A new `epoch` alone tells only the readers that give one. Refusing the old `seq`s and moving none would also refuse a reader that had started again. Hiding from readers whatever may be a repeat would hide 70 minutes of new payments.
The leap is random, since the last base may be lost with both manifests, and a clock may be wrong. A check of this fix found that `read_again_after` lacked the base.

**Cost.** Every reader starts again, also one that had not reached the gap. Entries that survived get new `seq`s too. The manifest's second record has a new meaning.

**Test.** `test_no_reader_goes_on_across_a_loss_of_entries…`, `test_a_sale_that_the_pool_has_lost_and_got_again_is_seen_once`, `test_a_pool_without_either_manifest_is_refilled…` and `PoolRepair.EachLossMovesTheSeqs…`.

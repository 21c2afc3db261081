# A replaced payment is unknown after a kill and a boot with a fast clock

**Found by.** [An outside check of real nodes](../outside-checks/last-record.md) at `f8d72257`. `96436352` has it too.

**How it showed.** A node was killed while it took a block, and booted three hours fast with no peer. A peer's live payment that the block had replaced got `404`, until three new blocks came. Own payments and sales were right. [A later check](../outside-checks/proxied-senders.md) met the same `404` after a fork.

**Cause.** The block is on disk and the entry's fate is not, so the start doubts that fate. `DurablePool::history` asked whether an entry only seems expired only if it knew the fate.

**Fix.** It asks that of every hidden entry.

**Test.** `test_a_boot_with_a_fast_clock_disowns_no_live_entry…`. The check had to kill the node at a dozen moments, but an incomplete snapshot leaves the same doubt at will.

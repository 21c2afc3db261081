# One damaged byte in the pool kept a node from starting

**How it showed.** A node with any damaged `pool-*` file would not start, so its acknowledged payments stayed in its outbox. The advice was to delete the whole pool.
That lost the own payments in it, and gave every `seq` a new meaning.

**Cause.** Recovery could only accept a file whole, or refuse it.

**Fix.** A start now [mends the pool](../src/store/pool/pool_repair.hpp), and logs `pool-repaired` as an error. What can't be read becomes a gap in the log, and is fetched again from peers.
No `seq` is used twice. If the count of the lost entries is unknown, the log skips about 200,000 positions. A lost manifest is made anew from the segments' names.

The cost is that an id whose record was lost or moved may be shown a second time, under a new `seq`. Promise 3 lasts only as long as the disk does.
A node that has lost its manifest and all its segments too still refuses to start, since nothing says which positions it had used.

**Test.** The two `PoolDamage.ARepair...` tests, and `test_a_node_mends_a_damaged_pool_reuses_no_seq_and_sends_its_outbox`.

# One damaged byte in the pool kept a node from starting

**Found by.** Already known at `3fb37f5`.

**How it showed.** A node with any damaged `pool-*` file would not start, so its acknowledged payments stayed in its outbox. The advice was to delete the whole pool.
That lost the own payments in it, and gave every `seq` a new meaning.

**Cause.** Recovery could only accept a file whole, or refuse it.

**Fix.** A start now [mends the pool](../../src/store/pool/pool_repair.hpp), and logs `pool-repaired` as an error. A record with one wrong byte is put right by its checksum.
What can't be read becomes a gap in the log. No `seq` is used twice: if the count of the lost entries is unknown, the log skips about 200,000 positions. A lost manifest is made anew from the segments' names.

The first repair fetched the lost entries again, and gave some readable ones a new `seq`. Both showed an id twice. It also threw away whatever lay between two damaged records, own payments included.
Now no entry moves. An own payment that is readable, and whose position is unknown, goes back to the outbox.
Nothing says which ids a gap stands for, so the gap notes the latest expiry that they can have had. Until then the node acts as if its pool were full, and logs `pool-closed`.

That is the cost: after a real loss, the node takes nothing for up to 70 minutes. It still serves what it has, and sends its outbox. It can't see those payments return, so it sends them again and again, which hides their source less well. An operator who can't wait may remove the pool, as before.
The gap's note is a dropped range that holds no key.

A node that has lost both copies of its manifest and all its segments still refuses to start, since nothing says which positions it had used.
[A later fix](repair-trusted-the-clock.md) added the second copy.

**Test.** The `PoolDamage` tests of a repair, `Admission.APoolThatHasLostEntriesTakesNothingThatMayBeOneAndOpensOnceTheyHaveExpired`,
`test_a_node_mends_a_damaged_pool_shows_no_seq_or_id_twice_and_sends_its_outbox`, and `test_an_own_payment_that_is_readable_between_two_damaged_records_still_gets_out`.

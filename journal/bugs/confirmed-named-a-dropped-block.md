# A sale's last `confirmed` named a dropped block

**Found by.** An outside check that recorded a cluster's answers at `a106f72f`.

**How it showed.** A fork moved a sale from block 2 to block 12 in one snapshot. The stream said nothing, so a shop that counts depth took it to be 11 blocks deep. With plain blocks, the `hash` stayed that of an orphan.

**Cause.** The events compared a sale's state with what they had told, and not its block.

**Fix.** A rollback marks each stream's telling of a sale whose block it drops. The next comparison reads the last `confirmed`, and tells `unsettled` and `confirmed` if that names another block.
The mark alone would tell it again whenever a start plays a rollback a second time.

**Cost.** Two events for each sale that a fork moves. 64 bytes more on disk for a confirmed sale of a key's own stream.

**Test.** `test_the_last_confirmed_names_the_block_that_stands`.

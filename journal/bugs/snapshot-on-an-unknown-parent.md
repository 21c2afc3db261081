# A node took a snapshot that it could not place

**Found by.** An outside check of the shops at `a106f72f`. The case with no parent was known, and stated in the manual.

**How it showed.** A node was wiped or restored, and its chain resumed with a snapshot on the last block that it had given. That got `204`. Every account that the snapshot left out was wrong from then on, while the node said `watching`. A snapshot with no `parent` could likewise hide a fork.

**Cause.** A ledger that had every block's hash, as an empty one has, took an unknown parent for one of the skipped blocks. That rules out a fork. But the snapshot lists only what changed since that parent.

**Fix.** A snapshot's parent must be a block that the node has, or zeros. If the chain named the newest block's parent, it must name the snapshot's too.

Two cases can't be told from right posts by anything in them. A chain with no hashes may resume at a wiped node without asking for its height. And a chain may claim by `since` to list ids that it then sends in a later plain block. Software that did the second for `185ce3b3` gets `400`, since it sends no `since`.

**Cost.** A new node's first snapshot must have zeros or no parent, where the true parent's hash used to do.

**Test.** `test_a_snapshot_on_a_block_that_the_node_lost_with_its_disk_is_refused` and `test_a_chain_that_names_parents_must_name_a_snapshots_too`.

# A rewrite filled a disk that had room, and no start succeeded

**Found by.** Outside checks of the store and of leads at `a106f72f`.

**How it showed.** A node with four million accounts and 160 MiB free died on a block of two accounts. Its draft `ledger-accounts.new` then held every free byte, and each start failed. A fork of one empty block after such a snapshot stopped it too.

**Cause.** The accounts' file was rewritten without a look at the free space, and no start removed that draft. A fork copied the whole newest generation, to leave out its last records.

**Fix.** A rewrite first asks `Space::has_room_for_copy`: of the accounts, of a generation after a crash, and of a segment of the pool. Merely putting it off would let dead records take the room for good, so the accounts are rewritten sooner when that room is running out. A fork copies nothing: void records are always the last, so `RecordFile::cut_at` lowers the marks and truncates. A start removes dead drafts before it writes anything.

The first version of the cut had a bug of its own, which the store's model found in 3 of 6,000 fresh seeds. A node was killed between the truncation and its sync. The next start saw nothing to cut, and a later power cut brought the dropped blocks back as good ones. So every start now syncs the end of the last generation.

A disk that never has room for one copy of the accounts still fills, and the node then [refuses blocks](blocks-filled-the-disk.md). Cutting the accounts into small files would end that. It was not built, since a snapshot's accounts are one record.

**Cost.** A fork takes two more syncs, and no longer writes up to 48 MiB.

**Test.** `ShortDisk.TheAccountsAreRewritten…`, `ShortDisk.AForkNeedsNoRoomForTheBlocksThatStay`, `ShortDisk.AFileThatIsCut…`, `ShortDisk.NoDroppedBlockReturns…` and `StoreOnDisk.AStartRemovesTheDraftsOfRewritesAndNoOtherFile`.

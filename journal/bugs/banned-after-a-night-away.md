# A node that was off for a night was banned by all its peers

**Found by.** Two outside checks of the store at `a106f72f`.

**How it showed.** Three ways. After a snapshot of 2 million ids, every peer banned the node. After a million, a gap took minutes. And a sale in the first part of a snapshot of 2.4 million had not shown after 76 s.

**Cause.** The node asked every peer for every missed id, twice. That is 16 MB for 2 million, and a peer allows 1.5 MB beyond what its pool pays for. Ids that did not fit in memory came back only 65,536 at a time, once nearly all others were gaps, and each lot waited 10 s again.

**Fix.** The node counts what it has asked each address in vain, and stays within three quarters of the least that a peer allows. That alone would take 22 minutes for 2 million ids. So a peer can now list its pool, and is asked only for what it has listed. Ids come back from the disk as soon as there is room, and their 10 s run while they wait.

Two cures with no new message were not built. Giving up on old blocks needs the blocks' time, and giving up after a sample needs their order. A snapshot has neither for its ids, so both would report gaps for sales that peers hold.

**Cost.** Two messages and a feature bit. A listing takes 8 bytes for each entry of the peer's pool. With only older peers, gaps come at 1,500 ids a second.

**Test.** `LongAbsence.*` and `Listings.*`.

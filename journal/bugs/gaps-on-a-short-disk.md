# On a short disk, gaps beyond two million were still false

**Found by.** Its developer.

**How it showed.** A node had missed over two million confirmed payments, and had under 256 MiB of free disk. It reported the oldest as gaps, though peers held them.

**Cause.** Those ids [waited in a file of their own](gaps-beyond-two-million.md), which was not written on a short disk. The event loop also read that file, so a stalled disk held up the node.

**Fix.** The file is gone. The ledger's records have the same ids, so the store keeps only the heights. The ledger's thread reads them back, a generation at a time.
The ledger keeps a block until it has been read. If 128 generations have followed it, its payments are long expired, and become gaps at once.

A block comes back whole. Some of its payments may have come and expired meanwhile, and must not be taken for missed. So the ledger remembers which confirmed payments came after their blocks.

**Cost.** That memory is 20 to 40 bytes for each such payment, for 80 to 160 minutes. A generation that has been read takes about 48 MiB, and a block waits while it is read.
If the relay had kept a part of a block, that part is sought twice, and a true gap in it may be reported twice.

**Test.** `MissedQueue` in `tests/store/missed_payments_test.cpp`, and `CrowdedStore` in `tests/store/store_test.cpp`. One of those used to hand over ids that no block had listed. Its blocks now list them.

# Confirmed payments could fill the disk that the pool had left free

**Found by.** Not recorded.

**How it showed.** A node whose disk was down to its reserve took no open payments, but still fetched and stored all that blocks confirmed. At the peak, those would use up 64 MiB in about a minute. A failed write stops the node.

**Cause.** A confirmed payment takes no room in the pool, so it was admitted without a look at the disk.

**Fix.** Confirmed payments may take half of the reserve. After that they are left with the peers, and asked for again until there is room.
Shops [still hear of their sales](gap-on-a-full-disk.md). The ledger's own files still grow with each block.

**Test.** `Settlement.WhatABlockConfirmsIsLeftWithPeersWhileTheDiskIsFullAndFetchedOnceThereIsRoom`, and `FullDisk.IsNeverReachedByConfirmedPaymentsWhichMayTakeHalfOfTheReserve`.

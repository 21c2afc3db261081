# A lookup gave a forgotten snapshot's height as its block's

**Found by.** Seeds 16003718 and 16016729 of the store's model, at `7ebd994b`. `749faea0` fails the first too.

**How it showed.** Only a snapshot had listed a stranger's payment. Hours later its lookup had that snapshot's `height`, which may be above the block that took it.

**Cause.** The height is left out if the ledger keeps a snapshot there. It no longer kept that block at all.

**Fix.** It is also left out if the block is forgotten, unless the payment has a record of its own.

**Test.** `StoreModel.AForgottenSnapshotsHeight…`.

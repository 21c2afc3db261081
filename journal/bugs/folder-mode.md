# A data folder that the operator had made stayed open to others

**Found by.** A tester of the operator's tools, on real nodes.

**How it showed.** Anybody on the machine could list it, and so see when its wallets paid.

**Cause.** The mode was set only on a folder that the node made itself.

**Fix.** The node also closes a folder that it finds empty. It leaves alone one that holds other things, such as a home directory.

**Test.** `StoreOnDisk.AnEmptyFolderThatTheOperatorMadeIsClosedToOthers`.

# An older node called a sound folder damaged

**Found by.** A tester of the operator's tools, on real nodes.

**How it showed.** After a downgrade, the node advised removing the pool. An operator who did so restarted `seq`.

**Cause.** The files had changed, but the format's number had not.

**Fix.** It is now 2. A folder of format 1 is marked when it is opened, so there is no way back to an older version but an empty folder. The refusal of another network's folder now names the file.

**Test.** `StoreOnDisk.AFolderOfTheFirstFormatIsOpenedAndThenRefusedByThatVersion`.

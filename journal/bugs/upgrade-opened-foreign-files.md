# An upgrade failed beside `lost+found` or a read-only file

**Found by.** Two outside checks at `a106f72f`, of the operator's procedures and of users' reports.

**How it showed.** After an upgrade each start failed with `cannot open .../lost+found: Is a directory`, or with `Permission denied` for a file of the operator's.

**Cause.** To estimate the room that an upgrade needs, for a message that is seldom shown, every entry of the folder was opened for writing.

**Fix.** `own_files.hpp` knows the store's files by name, and the estimate is made only after a failure.

The same change raises the format to 4. That would have made a new bug: `a106f72f` may have crashed after it marked a folder as format 3 and before its staged files had their names, and the next migration began by discarding staged files. So staged names now say which format they lead to, and a start first finishes those of the format on disk.

**Cost.** `a106f72f` refuses a folder once a later version has opened it.

**Test.** `StoreOnDisk.AnUpgradeOpensNothingThatIsNotTheStores`, and `Migrations.OneThatAnEarlierVersionLeftHalfDoneCountsOnlyIfTheFormatSaysSo`.

# An upgrade left a shop's folder that neither version would open

**Found by.** A tester of the operator's tools, on real nodes.

**How it showed.** A node of format 1 had written over 16 MiB of events. The new version called them damaged, and the old one then refused the folder too. The manual says that a version that can't read a folder leaves it alone.

**Cause.** The node [marked the folder as format 2](format-number.md) before it came to the events. Their older checkpoint lacks each sale's payer and nonce, so it can't be converted.

**Fix.** The node looks for such files first. It leaves the mark alone, and gives the operator the choice: the old version, or no old events and a gap for the shops.

**Test.** `StoreOnDisk.AFolderOfTheFirstFormatWithASecondFileOfEventsIsRefusedAndLeftAlone`.

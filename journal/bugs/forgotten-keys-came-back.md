# The guide's way to make a node forget its keys did nothing

**Found by.** An outside check of the operator's tools at `96436352`.

**How it showed.** The guide said to delete the files of events. The next start brought them back from their spares, and blamed the disk.

**Cause.** The spares were newer than that advice.

**Fix.** The guide and the changelog name the spares too. Taking the loss of all files for a wish, as with the ledger, was turned down. A quiet shop has only one file, and would lose its watches to one fault.

**Cost.** A script that deletes only the files of `a106f72f` must be changed.

**Test.** `test_the_guides_way_to_make_a_node_forget…`, which reads the names from the guide.

# A node whose `--connect` list repeated a peer never watched

**Found by.** An outside check of the operator's tools at `a106f72f`.

**How it showed.** One peer was named three times. The node was never `watching`.

**Cause.** The dialler dropped the repeats, but the count of named peers kept them, so most of those were always missing.

**Fix.** The configuration drops repeats from every list of peers as it reads them.

**Cost.** None.

**Test.** `Config.APeerThatIsNamedAgainCountsOnce`.

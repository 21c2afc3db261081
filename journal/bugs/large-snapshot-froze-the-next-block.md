# The first block after a large snapshot froze the event loop

**Found by.** An outside check of the store at `a106f72f`.

**How it showed.** A wallet waited 1.6 s after a snapshot of 20 million ids.

**Cause.** All those ids were forgotten in one turn, in two passes over their table.

**Fix.** `Strays` counts its ids by height, so it needs no pass to choose, and none in a fork that has no strays. It forgets a few shards in each turn.

**Cost.** Old ids count as confirmed for a moment longer, which is true of them.

**Test.** `LargeSnapshot.ItsIdsAreForgottenAFewAtATime`.

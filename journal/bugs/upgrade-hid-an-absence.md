# An upgrade hid a long absence

**Found by.** A tester of a fix, on real nodes.

**How it showed.** A shop's node on 3fb37f5 came back upgraded after two hours. It took one old block, and then a snapshot. A sale of two hours ago never showed, and there was no gap.

**Cause.** The old files have no notes, and that was read as a node that had never been behind.

**Fix.** A start that finds no notes counts the absence from the ledger's newest block.

**Cost.** None.

**Test.** `OneSale.AnAbsenceCountsThoughAnEarlierVersionKeptNoNoteOfIt`.

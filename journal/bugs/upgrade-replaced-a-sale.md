# An upgrade called a paid sale `replaced`

**Found by.** A tester of the operator's tools.

**How it showed.** A shop on 3fb37f5 was away for two hours and took a snapshot, so a paid sale ended as `expired`. Hours later it was upgraded, and the first start said `replaced`.

**Cause.** `replaced` does not follow `expired` if a snapshot came in between. The events keep a note of the last snapshot for that. The old files have no notes, and the ledger had forgotten the snapshot.

**Fix.** A start that finds no notes assumes that the ledger's newest block was a snapshot.

**Cost.** A sale that expired before the upgrade stays `expired`, though its nonce is used again.

**Test.** `OneSale.ItIsNotReplacedByAnAccountIfAnEarlierVersionKeptNoNoteOfSnapshots`.

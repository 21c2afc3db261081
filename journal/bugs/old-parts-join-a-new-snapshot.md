# The parts of a wrong snapshot join the one that replaces it

**Found by.** [An outside check of the fixes to snapshots](../outside-checks/shops-fixes.md) at `5cdb61af`.

**How it showed.** A chain posted a wrong snapshot in parts, and then a right one of the same block. An account that only the first listed kept its balance.

**Cause.** Parts stay on disk after their last, and belonged together by height and hash alone.

**Fix.** A last part now leaves a note that ends the earlier ones. They then join no snapshot with another `parent` or `since`. Deleting them would not do: a chain that had no answer sends only the last again.

The first try also kept them from any later snapshot that was no repeat of that last part. An outside check broke it. A last part timed out and was sent again in halves, and the old post landed between those. The second half then replaced the whole ledger. And a checksum over all parts made a repeat from before an upgrade look like a correction.
A retry and a correction can be the same bytes, so only [numbered parts](lost-part-went-unnoticed.md) tell them apart.

**Cost.** One more small file for each snapshot in parts, and 24 bytes in each part's label.

**Test.** `test_a_snapshot_from_zeros_takes_in_no_part…` and `test_a_last_part_that_is_sent_again_in_halves…`.

## A correction with no number

That still took in the wrong parts, and got `204`. No rule can take it rightly. Say that the node gets the parts A and B, the last part L, and another last part M.
The chain may have completed a snapshot with L, and M is its whole correction. Or L timed out, the chain began a correction with B and M, and L landed between them. The requests are the same, and the one must leave B out while the other needs it.

So the node now does what it does for any snapshot that it can't count, and answers `409 missing-part`. That is only if it has this very block from a snapshot with the same `parent` and `since`, so it loses no block by it. A repeat is still `204` if its total is that of the parts that were taken.
An outside check found a repeat refused, since those were counted from the oldest, which an abandoned try had left. They are now also counted back from their end: `test_a_repeat_in_any_split…`. A repeat whose parts overlap, so that no total fits, is still refused.
The manual says to number a correction.

**Test.** `test_a_correction_with_no_number…`.

## Two more corrections

An outside check at `f8d72257` found that this cure covered less than we had said. The wrong snapshot is a part A and a last part L, with no numbers.

| then came | the node | fix |
| --- | --- | --- |
| L alone, with `"part": 1` | Took it for a repeat, and kept A. Its checksum covered only L. | It is a correction, and removes the old parts, or its own repeat would undo later blocks. |
| A fork, and a correction with no number | Joined A to it | Ended parts join only what adds up to their total, whether or not the ledger still has that block. Anything else gets `409`. |

**Cost.** After a fork has dropped such a snapshot, it is refused if it comes again in parts that overlap in another way. It needs numbers then, or a later height.

**Test.** `test_a_numbered_correction_may_be_just…` and `test_parts_from_before_a_fork…`.

## Left open

| then comes | the node | why it stays |
| --- | --- | --- |
| A mended A, and L again | Takes it for a repeat, and keeps A | The same requests are an abandoned part and a late repeat of L. Refusing them would refuse that repeat for good, since parts stay. The manual says to number a correction. |
| The same snapshot in one piece, where A and L had overlapped | Says `409`. The cure above caused that, and `"part": 1` gets past it. | Only the joined contents would tell, and the node must answer before it has read the parts. |
| Of A, B and L, only B and L, in any split | Takes it for a repeat | A may have been an abandoned try, which the node must overlook in a repeat. |
| A correction that adds a part, or a numbered one after a repeat in another split | The same | Some total of the parts on disk fits. |
| The same snapshot with numbers | Takes it for a correction, and drops the later blocks | The header has only L's checksum. The fix above widened this to a snapshot whose earlier parts were empty or abandoned. It stays, since the old bug was worse: the chain makes up for dropped blocks, and nothing does for a correction that is ignored. |
| L alone with a number, and then an older log is restored | Keeps that log's verdicts | Both snapshots have L's mark. |

[An outside check](../outside-checks/store-and-proxy-fixes.md) at `d4c84f5b` found the last four. All have one cause: the ledger does not know the joined contents of parts with no number.
A checksum of those, with each account counted once, would cure them. It needs the parts read before the answer, and another format. That was not built. tests/known_issues/test_unnumbered_parts.py has four of them.

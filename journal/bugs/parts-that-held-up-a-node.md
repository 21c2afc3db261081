# A snapshot's parts could stop a start, or keep every block out

**Found by.** A check of the repairs, and an outside check of the operator's remedies at `54622ff0`, by reading.

**How it showed.** With a part and its spare damaged, the node did not start, so its acknowledged payments stayed in its outbox. On a short disk, the parts of an abandoned snapshot kept out the blocks that would have ended them.

**Cause.** A part could never be given up, since a last part with no number would then pass for the whole.

**Fix.** A part can now be *lost*: its file keeps only the label. Its snapshot gets `409 missing-part` until the part comes again, and it then takes its old place in the order.
A start makes each damaged part a lost one. So does a block that does not fit, to the parts of other blocks, if old blocks can't go and that makes enough room. The last part of such a snapshot would not have fitted either.

Its test showed that numbered parts were joined in the order of their arrival, so a part that came again could overrule a later one's account. They now go by their numbers.

If the label is gone too, the part may be any snapshot's, so all without numbers are refused until the operator removes the file. Ending that by a block's `time`, or at the first refusal, was weighed. A slow clock or a lost answer would then let a part of a snapshot pass for the whole.

**Cost.** A start reads the parts whole, where it read their labels. A chain may have to send parts again that had had `204`.

**Test.** `test_a_node_starts_though_a_part_of_a_snapshot…`, and `Snapshots.PartsThatGaveTheirRoom…`.

## Left open

The fix weakens a promise of `a106f72f`: after a part's `204` the poster may go on, with other blocks in between. A part that gave its room to a block is saved data that is gone, though the `409` says so and the chain can send it again.

There was no time to build a cure. One is to acknowledge a part only while room for blocks stays free, and never to give one up. That is not enough alone, since the ledger's growth or another program can use the room up.
Blocks would then get `503` until the operator frees some, because only blocks end an abandoned snapshot.

`KnownIssueOfSnapshots.AnAcknowledgedPartOutlastsABlockThatDoesNotFit` shows the loss. It asks the ledger for room as the store does, and fills no disk. A cure must also replace `Snapshots.PartsThatGaveTheirRoom…`, which demands the opposite.

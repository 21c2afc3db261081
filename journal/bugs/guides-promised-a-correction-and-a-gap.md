# Two guides promised what the node does not do

**Found by.** [An outside check of upgrades and corrections](../outside-checks/upgrades-and-corrections.md) at `749faea0`. Both sentences were written after `a106f72f`.

**How it showed.**

- A chain corrected a wrong snapshot with numbered parts, as its guide said. It had a real `parent`, so the node said `204` and changed nothing. A paid sale stayed `replaced`.
- A stopped node's copy was unpacked over its newer files. The manual promised a gap. The shop got `unsettled`, and `confirmed` again with the block.

**Cause.** The first sentence left out that only a snapshot from zeros corrects. The second was written from a test whose copy had cut a file of events short.

**Fix.** Both sentences are mended, and the node is not. The promise is that "a repeated block changes nothing", and a hash names one block. A snapshot with a known hash may rightly list more than the block did, so its contents can't show a correction.
In the second case no event is lost, and each is true of the node's ledger, so there is nothing that a gap would cover.

**Test.** `test_a_numbered_correction_may_be_just…` has the way that the guide now gives.

## What a second reader found

[Another outside check](../outside-checks/store-and-proxy-fixes.md) held both claims against the promises, and agreed. But it found two cases beside them in which the node is wrong.

- **A snapshot from zeros that mended only its `since` was taken for a repeat.** A false `replaced` stayed. It is now a correction: `test_a_snapshot_from_zeros_may_correct_just_its_since`.
- **A complete snapshot after an incomplete one of the same block is taken for a repeat.** That is open. Taking it means undoing the first, and any later block, which a repeat must never do. Shops have had their gap, and a snapshot of the next block does the work. No cure was built. `test_a_complete_snapshot_confirms…` is expected to fail.

# `Watch` stayed at a node whose chain repeated its last block

**Found by.** An outside check of the fixes to `Watch`, at `5cdb61af`, by reading.

**How it showed.** The chain's software beside the first node was stuck, and posted the same block again and again. Sales that the spare had as confirmed never shipped.

**Cause.** A repeated block keeps a node `watching`, and the reader looked at no other while its own was.

**Fix.** It asks each spare for its height once a second. It changes to one that has risen above all that was read, if that is still so 5 s later. Merely standing higher is not enough: such a node may itself be stuck, on a branch that lost.

**Cost.** One request a second to each spare.

**Test.** The episode `its_chain_repeats_its_last_block`, which random episodes have too.

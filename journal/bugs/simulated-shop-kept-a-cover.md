# The simulated shop kept the cover of an expired sale

**Found by.** [The shops' swarms](shop-swarms-on-fresh-seeds.md), in 12 runs of 20,000.

**How it showed.** The judge reported `silent_rival`.

**Cause.** A start with a fast clock removed the entry, and the lab's record kept it covered.

**Fix.** The record ends that cover at the start.

**Cost.** None.

**Test.** None of its own. Nine of the twelve seeds were replayed, and pass.

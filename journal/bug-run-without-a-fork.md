# The outside check's chain sometimes never reorganised

**Found by.** CI.

**How it showed.** `test_the_promises_hold_with_a_chain` broke no promise, but failed its own demand for an `unsettled` event. Its chain had dropped no block.

**Cause.** The chain drew its reorganisations from dice that other tasks share. So the seed did not fix them, and timing could leave none.

**Fix.** They have dice of their own, from the plan's seed. Their chance, their depth and the test's demands are as before. An older seed now replays with other reorganisations.

**Test.** The same one.

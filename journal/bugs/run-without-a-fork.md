# The outside check's chain sometimes never reorganised

**Found by.** CI.

**How it showed.** `test_the_promises_hold_with_a_chain` broke no promise, but failed its own demand for an `unsettled` event. Its chain had dropped no block.

**Cause.** The chain drew its reorganisations from dice that other tasks share. So the seed did not fix them, and timing could leave none.

**Fix.** The dice are as before, but the twelfth block forks if none has since the fifth. Dice of their own were tried first. A review found that one fixed schedule would miss forks during some faults.

**Test.** The same one.

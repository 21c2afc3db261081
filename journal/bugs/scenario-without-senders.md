# The lab took a scenario in which nobody could pay

**Found by.** The fuzzer of scenario files.

**How it showed.** A scenario made every node a spy, and named no load. It was read, but refused once it had been written out.

**Cause.** Only a load that the file named was checked for honest senders.

**Fix.** The default load is checked too. It costs nothing.

**Test.** `ScenarioFile.TheDefaultLoadNeedsHonestNodesToo`.

# A whole round between two nodes' blocks began honest counts again

**Found by.** The swarm.

**How it showed.** `swarm --shops --seed 830541` reported `count_stalled`. An honest sale had been covered for 20 s, and its count was under 10,000 ms.

**Cause.** The shop's peers took a block two seconds before the shop. It confirmed an earlier spend of the payer. It also opened a cheat's spend again, which set off whole rounds everywhere.
A whole round lists only open entries, so the peers seemed to lack the earlier spend. The count fell to 0 until the shop had the block. A cheat could do that at every block.

**Fix.** A round no longer takes back what earlier rounds on that link have shown. The count never relied on that, since whole rounds are rare. A peer that sets an entry aside reports a doubt.
An entry that has been opened again at this node is the exception, because rounds may have passed over it. That costs a bit of memory for each entry.

**Test.** `Vouching.TheCountGoesOnThroughAWholeRoundWithPeers...` and `Vouching.ASaleThatWasSetAside...` in tests/watch/vouching_test.cpp, and that seed in `SwarmFinding`.

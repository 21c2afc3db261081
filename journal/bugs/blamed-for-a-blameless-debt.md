# An honest peer was blamed for a debt that was no fault of its own

**Found by.** The outside check of the promises.

**How it showed.** A node whose clock was three minutes fast closed links to honest peers with "it broke the protocol". It then kept away from them for 30 s.

**Cause.** A body that the pool declines is charged to its link without blame. But the reason for a drop was that of the last charge alone.
Expired bodies brought an account to its limit, and an ordinary message then took it over. The rule for a congested home line had the same fault.

**Fix.** An account remembers how much of its debt is blameless. A peer is blamed only if it would have been dropped without that part too. It is dropped at the same moment as before.
The cost is that a flooder who mixes in declined bodies loses its link without blame. It could already do so by sending nothing else, and its address still keeps the debt. No format changes.

**Test.** `Budget.AnOverdraftIsBlamedOnlyIfItWouldHaveComeWithoutWhatIsNoFaultOfThePeer` and `Budget.WhatIsNoFaultOfThePeerIsNotBlamedWhenTheLineThenBecomesCongested`.

# One failed dial erased an address for good

**Found by.** The swarm, by `3fb37f5`. The review of `3fb37f5` traced it.

**How it showed.** In swarm seed 142678 a home node dialled two public nodes during their restart of 0.4 s. With longer faults it then stayed alone for 38 s,
though both were up, and payments missed the 30 s.

**Cause.** A new address is erased when its dial fails. The fallbacks should have caught that, but they were kept only from long answers, and each was tried only once.

**Fix.** Fallbacks come from every answer. Each remembers when it was last dialled, and a node with under half of its links goes through them again and again.
With no link it waits 2 s between two dials of one address. With some links the wait doubles, up to half an hour.
It costs up to 12 kB more memory a node, and more dials from a node that is short of links.

**Test.** `OutboundSelector.AnAddressThatFailedItsOnlyDialIsTriedAgainWhileTheNodeIsShortOfLinks`.

# A tiny side of a partition fell apart

**How it showed.** One node in a hundred was cut off from a network of 400 public and 1,200 home nodes. A home node needed 45 s to find one of the four public nodes on its side.

**Cause.** Three dials in four repeated an address that had just failed. Every second dial went to a tried address that was down, and each source's fallbacks were dialled without regard to the others'.
A node also slowed its search as soon as it had one link, and gave up its fallbacks at two.

**Fix.** A dial counts for every copy of its address, and the fallback that has waited longest goes next. Addresses that are down get one turn in eight while others are untried.
The search goes on at full speed until half of the slots are filled. A node may dial 33 times a second, and not 20. The limit of 64 dials at once stays.

Seeds 1, 2, 6 and 10 of that scenario now keep every promise. Three of them did not before.

**What is left.** A node that is cut off can try 32 addresses a second, since each dial waits 2 s for an answer. So it needs about one public node in a hundred on its side to be in time.
A home node saves only 64 addresses, so one that restarts during the cut needs more than that.

**Test.** `OutboundSelector.OnASideWithOneNodeInAHundredItFindsTwoOfThemInTime`.

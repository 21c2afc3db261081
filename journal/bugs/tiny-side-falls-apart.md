# A tiny side of a partition fell apart

**Found by.** Already known at `3fb37f5`. The review of `3fb37f5` reproduced it.

**How it showed.** One node in a hundred was cut off from a network of 400 public and 1,200 home nodes. A home node needed 45 s to find one of the four public nodes on its side.

**Cause.** Three dials in four repeated an address that had just failed. Every second dial went to a tried address that was down, and each source's fallbacks were dialled without regard to the others'.
A node also slowed its search as soon as it had one link, and gave up its fallbacks at two.

**Fix.** A dial counts for every copy of its address, and the fallback that has waited longest goes next. Addresses that are down get one turn in eight while others are untried.
The search goes on at full speed until half of the slots are filled. A node may dial 33 times a second, and not 20. The limit of 64 dials at once stays.

Seeds 1, 2, 6 and 10 of that scenario now keep every promise. Three of them did not before.

**What is left.** A node that is cut off can try 32 addresses a second, since each dial waits 2 s for an answer. So it needs about one public node in a hundred on its side to be in time.
On a side with one in a thousand it may stay alone: `KnownIssue.OnASideWithOneNodeInAThousand…`. It keeps about 500 addresses, and trying a whole large network in time would take hundreds of dials a second from every node.

A home node used to save only 64 addresses, so one that restarted during the cut stayed alone. It now saves its fallbacks too, which adds up to 10 kB to `address-book`.

**Test.** `OutboundSelector.OnASideWithOneNodeInAHundredItFindsTwoOfThemInTime` and `AHomeNodeThatRestartsOnSuchASide…`.

# Dead addresses kept a node in a tiny network from watching

**Found by.** Not recorded.

**How it showed.** It was found by reading. A node with one live peer and seven dead addresses in its book still expected eight peers after a week and a restart.

**Cause.** A node is `watching` only once it has reached half of the peers that it knows of, counting eight at most. Addresses to fall back on count too.
Those were never given up for failing, and `address-book` kept them across restarts. With four public nodes or more it does no harm.

**Fix.** An address to fall back on is given up once it has failed for three days, as a former peer is. That happens only while the node has a link.
At first a restart began those days again, so a node that was restarted daily never watched. `address-book` now keeps each absence, in steps of two hours. Shorter runs add nothing to it.

**What is left.** For those three days the node does not watch. It can't tell dead addresses from the far side of a partition, and must not watch on a small side.
An operator who knows better can stop the node and remove `address-book`, or use `--connect`.

**Test.** `Discovery.AddressesThatNeverAnswered…` and `Discovery.DeadAddressesStopCounting…`.

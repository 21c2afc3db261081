# Dead addresses keep a node in a tiny network from watching

**Found by.** Not recorded.

**How it showed.** It was found by reading. A node with one live peer and seven dead addresses in its book still expects eight peers after a week and a restart.

**Cause.** A node is `watching` only once it has reached half of the peers that it knows of, counting eight at most. Addresses to fall back on count too.
Those are never given up for failing, and `address-book` keeps them across restarts. With four public nodes or more it does no harm.

**Fix.** None yet, and none was built. If they did not count, a node that joined during a partition could restart and then watch on a small side. It is safer never to watch.
They could lapse after three days, as former peers do, but the file holds no times. An operator can stop the node and remove `address-book`, or use `--connect`.

**Test.** `KnownIssue.AddressesThatNeverAnswered…` is expected to fail.

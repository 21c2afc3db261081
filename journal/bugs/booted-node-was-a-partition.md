# A node that booted with a wrong clock was as good as a partition

**Found by.** Known at `54622ff0`, as what [the cure for clocks](time-that-nothing-bore-out.md) left open.

**How it showed.** The only node between a shop and most of the network booted 10 minutes fast, and got no block. It turned away a sale and its rival, and the count passed 10 s.

**Cause.** Until its first blocks, the node had only its wall clock by which to take payments from peers.

**Fix.** A public node whose time stands tells it to those who dial it. A node in doubt goes by the nearest of those times, if most of its outbound peers have given one, and all are over a minute to one side of its own.
That bears nothing out. It deletes nothing, and ends no doubt. A wallet's payment is acknowledged by it if the peers are all within two minutes of each other, but none is refused for good by it. A time before the last that was agreed is ignored.

| weighed | why not |
| --- | --- |
| The median of the peers | Five liars of eight could make a node with a right clock take expired payments. The third promise holds while one outbound peer is honest. |
| Keep what is turned away, and make evidence of two such bodies | With a clock an hour off that is all the traffic. Peers' budgets end it, and decoys push the sale out. |
| Let the shop's side heed a deaf inbound peer | Any stranger could stop the counts. |

**Left open.** One hostile outbound peer can bear the wrong clock out. The node then has just what it would have with a right clock, one honest peer and seven liars, where it must not move.
Nor does the cure work if half of its peers run an older release, or have just booted too.

**Cost.** Feature bit 9, and one message of 6 bytes on each link.

**Test.** `DatedBridge.NoShopShipsWhileAStrangerThatHasJustBooted…` and `DatedBridge.OneHonestPeerKeepsLiars…`. `KnownIssue.NoShopShipsWhileAHostilePeer…` shows what is left.

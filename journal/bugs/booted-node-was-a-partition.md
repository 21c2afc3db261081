# A node that booted with a wrong clock was as good as a partition

**Found by.** Known at `54622ff0`, as what [the cure for clocks](time-that-nothing-bore-out.md) left open.

**How it showed.** The only node between a shop and most of the network booted 10 minutes fast, and got no block. It turned away a sale and its rival, and the count passed 10 s.

**Cause.** Until its first blocks, the node had only its wall clock by which to take payments from peers.

**Fix.** A public node whose time stands tells it to those who dial it. A node in doubt goes by the nearest of those times, if [all its outbound peers](liars-time-outlasted-them.md) have given one, and all are over a minute to one side of its own.
That bears nothing out. It deletes nothing, and ends no doubt. A wallet's payment is acknowledged by it if the peers are all within two minutes of each other, but none is refused for good by it. A time before the last that was agreed is ignored.

| weighed | why not |
| --- | --- |
| The median of the peers | Five liars of eight could make a node with a right clock take expired payments. The third promise holds while one outbound peer is honest. |
| Keep what is turned away, and make evidence of two such bodies | With a clock an hour off that is all the traffic. Peers' budgets end it, and decoys push the sale out. |
| Let the shop's side heed a deaf inbound peer | Any stranger could stop the counts. |

**Cost.** Feature bit 9, and one message of 6 bytes on each link.

**Test.** `DatedBridge.NoShopShipsWhileAStrangerThatHasJustBooted…` and `DatedBridge.OneHonestPeerKeepsLiars…`.

## What is left

One outbound peer can bear the wrong clock out, or give no time. No rule for the time cures that, and the shop can't tell it from a partition.

1. Take the node, ten minutes fast, with one such peer and five honest ones. Take it again ten minutes later with a right clock, where that one peer is honest and the five are liars who replay the first run.
   It has no block, so its inputs are the same, and it does the same. In the second run the sale has expired, and the third promise holds with one honest peer. So in neither may it take or forward the sale or the rival.
2. The shop's side then hears of neither from that node. It could hear only that the node is deaf, on links that the node has dialled. A stranger can send the same bytes to every public node of a whole network, so heeding them would let anybody stop every count.

This leaves out one way: the node could keep bodies that it turns away, and make evidence when two meet. That is the second row above. It would stop a cheat who sends two payments, but not one who first fills that store, or the links' budgets for unwanted bodies, with decoys that are dated alike. It has [since been built](blockless-node-between-rivals.md).

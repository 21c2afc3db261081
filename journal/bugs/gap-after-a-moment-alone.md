# A moment without peers put a gap off

A shop is promised a gap within 30 s.

**Found by.** `swarm --shops --edges --seed 48008513`, at `916b2b2d`.

**How it showed.** A block at 4.2 s confirmed a sale that no pool had. The shop had no gap by 34.2 s.

**Cause.** A node asks for 10.4 s, since the payment may still be spreading. It then gives each peer 10 s for a last answer, and a traitor uses them all. That puts the gap at 24.6 s.
The record of its links shows that the node lost all eight at 24.2 s, in an outage, and had a new one at 24.4 s. A node that has been without peers starts both waits again.

**Fix.** If half of the peers had given their last answers, only stragglers were awaited, and the first wait need not be repeated. The node asks its new peers, and waits for more of them until 27 s after the block, or for 10 s.
The peers that come back first may not be the holders, and a false gap is worse than a late one. So with under 5 s left it starts afresh, and its 30 s count from its return, as after any absence.

**Cost.** After such a moment, a holder may have 5 s to be dialled again, where it had 10.

**Test.** `Gaps.OneIsInTimeThoughAllPeersAreLostJustBeforeIt`. The seed had come to pass by chance.

# A moment without peers puts a gap off

This is open. A shop is promised a gap within 30 s.

**Found by.** `swarm --shops --edges --seed 48008513`, at `916b2b2d`.

**How it showed.** A block at 4.2 s confirmed a sale that no pool had. The shop had no gap by 34.2 s.

**Cause.** A node asks for 10.4 s, since the payment may still be spreading. It then gives each peer 10 s for a last answer, and a traitor uses them all. That puts the gap at 24.6 s.
The record of its links shows that the node lost all eight at 24.2 s, in an outage, and had a new one at 24.4 s. A node that has been without peers starts both waits again.

**Why it stays.** The peers that come back first may not be the holders. This node had one peer until 29.1 s. To be in time it would have had to skip the first wait, and halve the second.
That trades a late gap for a false one, which is a wrong answer. No such change was tried.

**Test.** That seed passes since the relay's draws changed, by chance. `KnownIssue.AGapIsInTimeThoughAllPeersAreLostJustBeforeIt` stages the cause.

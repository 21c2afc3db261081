# A new node replaces an honest peer that it no longer needs to

It cost one link, and nobody was banned. No payment was late in the runs that showed it.

**Found by.** The swarm, in seeds 14012995, 14025724 and 14035140. `--shops` seed 14111461 shows it too.

**How it showed.** In a new network's first 0.3 s, a few nodes dropped a seed "for silence". These runs have spam or overspenders, and no faults, and there the judge allows no honest link to be lost.

**Cause.** The node had its first block, and its only peer so far had not. [Such a peer is replaceable](peers-without-a-ledger.md) while most peers lack a ledger. But the node counts them only every 0.2 s.
Within that time it filled its eight slots. A ninth node then answered, and took the seed's place on the strength of the old count. That was before any spam was sent.

**Fix.** A new outbound link voids the count, and nobody is replaced for lack of a ledger until the next one. That can put off a needed replacement by 0.2 s.
Counting again at once would be no better, since the new peer has yet to say whether it has a ledger.

The judge would still object if a run with spam and no faults had a replacement that was needed. It can't tell one from a drop for silence.

**Test.** `SwarmFinding.ANewNodeKeepsAnHonestPeer…`

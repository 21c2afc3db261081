# Peers with a ledger were thrown out for the ones that they had replaced

**Found by.** A tester of recent fixes, with real nodes.

**How it showed.** A home node's eight peers lacked a ledger, and were 0.3 s away. It [found others](bug-peers-without-a-ledger.md), but over 6,000 of 8,000 payments were late.

**Cause.** A replaced peer was dialled again at once. It ranked higher, so it took its slot back before the new peer had brought anything.
Peers without a ledger were also still asked to push. So payments came only by tallies, which took 7 s.

**Fix.** A peer that was replaced for this reason is left alone for 30 s. One that lacks a ledger is not asked to push or offer, unless no other can be.
The first change alone left 135 payments late. With both, none is, and the slowest takes 7.4 s.

**Cost.** If the node loses all its other peers, it still waits out those 30 s for the replaced ones. A replaced peer that still has no ledger then takes its slot back for about a second.

**Test.** `PeerLinks.LetNoPeerThatWasReplaced…`, `Discovery.APeerThatWasReplaced…` and `LateChain.APeerThatLacksALedgerIsNotAskedToPush…`.

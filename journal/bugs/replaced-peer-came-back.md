# Peers with a ledger were thrown out for the ones that they had replaced

**Found by.** A tester of recent fixes, with real nodes.

**How it showed.** A home node's eight peers lacked a ledger, and were 0.3 s away. It [found others](peers-without-a-ledger.md), but over 6,000 of 8,000 payments were late.

**Cause.** A replaced peer was dialled again at once. It ranked higher, so it took its slot back before the new peer had brought anything.
Peers without a ledger were also still asked to push. So payments came only by tallies, which took 7 s.

**First fix.** A peer that lacks a ledger is not asked to push or offer, unless no other can be. In one run, 11 of the 8,000 payments were then late, by up to 29 s. All were the node's own.

**Tried, and undone.** A replaced peer was also left alone for 30 s, and then none was late. But while no peer has a ledger, a node soon replaces every one that it knows.
It then shunned them though their first block came 3 s later, and half of all payments were late. That takes only an ordinary start.

**Second fix.** The harm was never that it came back, but that it pushed out a peer of some use. So for 30 s it may fill a free slot, or that of another peer without a ledger, and no other.
A peer that was replaced for silence has no such wait, since its return is what heals a partition. The run on real nodes was not repeated.

**Test.** `LateChain.APeerThatLacksALedgerIsNotAskedToPush…`, and `Discovery.APeerThatWasReplacedForLacking…`.

# A wiped node whose seed was away

A node with no peer [no longer reports a gap](../old-ledgers.md), so the rules for newcomers below are gone.

**Found by.** The swarm, by `3fb37f5`. The review of `3fb37f5` noted that it had since been made to hide such runs.

**How it showed.** The scenarios of swarm seeds 52 and 126 have one seed and wiped nodes. Of 60 runs, 13 and 37 broke a promise. The swarm hid such runs: it made every public node a seed if a fault overlapped a wipe.

**Cause.** Nearly all were the judge's. [The promises](../../docs/interfaces.md) excuse an empty disk while all of the node's seeds are down, and the judge did not. Seeds 879 and 966 with one seed are of this kind:
the seed was down for 6 s of the payment's 10.

One was the node's. A seed ignored the call of a returning public node if it had dialled that node in vain in the last 2 s. So it named that node to nobody.

**Fix.** The judge counts a wiped node as away while no seed is running on its side, until its first dial succeeds. The swarm keeps its few seeds whatever the faults are.
A node heeds the first call from an address that is down, however lately that failed. A liar gains one dial by it each time that the address really goes down.

**A seed that named nobody.** A wiped node reached its only seed, which had been wiped too or knew nobody that was up. The seed then went down. The disk was no longer empty, so the judge gave no excuse.
But such a seed often knew more than it said. Public nodes had called it, and it had yet to try them. Or it knew nodes that were down, and those came back.

We let a node that knew of nobody who was up name 32 of those. Of 250 runs of 126's scenario, five were then late, and not eight.
That was undone, since a tester of it found two new bugs. A new shop's node counted the dead addresses as peers that it must meet, and so was never `watching`. And the address of a caller that nobody could reach was passed on.

**A shop that heard nothing.** In `swarm --shops` 12101897 such a node had no peer for 47 s, and its shop got neither sales nor gaps. The times for a gap ran only while a node had peers.
Now a *newcomer* reports a gap after 29 s without a peer. That is a node which knows only a seed, or under eight nodes of which it has never met half. The search goes on after the gap, as always.

Other nodes still wait for their return, from which the promise counts. Letting them report too was tried. A shop then got a gap for every payment of a short outage, though its peers held them all.
The cost is that a newcomer may report a gap just after a partition has healed, before its next dial.
A wait of 18 s was tried, which leaves time for both rounds if a peer comes just before. It gave needless gaps in `--shops` 13500110 with one seed.
A wait of 31 s was tried too. It cured `ANewcomerReportsNoGap…`, whose next dial comes at 30 s, but the gaps of three other tests were then late.
No wait cures both. Until its next dial, a node that was cut off sees the same as one that nobody has told of a peer. The second owes a gap by 30 s, and the first must give none.

**Gaps before any seed was reached.** At first a node that had reached no seed was a newcomer too. But it counts as away, and owes nothing yet. Its gaps were needless in 12 of 30 runs of 13500110's scenario with one seed, and now in none.
So the 29 s begin when a dial succeeds. A node that restarts with an empty book is taken to have reached one, so its gap can still be needless.

**A gap that was 10 s late.** A first peer that came after 19 s and lacked the payment began the usual two rounds of asking, which take 10 s. Now the time alone counts too, and the second round begins at 29 s at the latest.
A gap still waits for the answers of all peers, so it can be late by their round trip. The cost is the same doubt after a heal: a holder that the node has yet to dial at 29 s comes after the gap.

The simulator had hidden discovery's count from every node whose links it checks. It now passes that on.

**What is left.** A seed may know of nobody who is up, and then go down. If nobody has called it, and the nodes that it knew stay away, no design helps: the node can't tell this run from one in which the running nodes have other addresses. More seeds make it rare.
`--shops --edges` 13001585 is such a run. Every node is wiped, and the only seed loses power 0.2 s after it returns. The sender has reached it, but has been given no node to dial. Its payments are 12 s late.
We did not trace each of the eight runs. In `--shops` 3300195 a payment is 9 s late. It was in time while the seed named those others.
In swarm seed 14037221 a partition cuts the node off after its dials have succeeded, and before any answer comes. It too has nobody to dial.
Unrelated changes make both runs pass or fail. Even when they pass, the node knows only its seeds for 12 and 16 s.

**Test.** `Deadlines.SeedsThatAreAllDownExcuseAnEmptyDiskAndNothingElse`, `AddressBook.TheFirstCallFromAnAddress…`, `SwarmWithOneSeed` and `SwarmFindingWithOtherDice`.
`AddressServer.NamesNoCaller…`, `Gaps.ANewcomerWithNoPeer…`, `Gaps.ANewcomerWhoseFirstPeer…`, `Gaps.ANodeThatHasReachedNoSeed…`, `Discovery.ASeedCountsAsKnown…` and `SwarmFinding.AWipedNodeTellsItsShop…`. `test_a_wiped_node…` and `KnownIssue.ANewcomerReportsNoGap…` show what is left.

# A wiped node whose seed was away

**Found by.** The swarm, before this round. The review of `3fb37f5` noted that it had since been made to hide such runs.

**How it showed.** The scenarios of swarm seeds 52 and 126 have one seed and wiped nodes. Of 60 runs, 13 and 37 broke a promise. The swarm hid such runs: it made every public node a seed if a fault overlapped a wipe.

**Cause.** Nearly all were the judge's. [The promises](../docs/interfaces.md) excuse an empty disk while all of the node's seeds are down, and the judge did not. Seeds 879 and 966 with one seed are of this kind:
the seed was down for 6 s of the payment's 10.

One was the node's. A seed ignored the call of a returning public node if it had dialled that node in vain in the last 2 s. So it named that node to nobody.

**Fix.** The judge counts a wiped node as away while no seed is running on its side, until its first dial succeeds. The swarm keeps its few seeds whatever the faults are.
A node heeds the first call from an address that is down, however lately that failed. A liar gains one dial by it each time that the address really goes down.

**What is left.** Seven of 200 runs of 126's scenario are still late. A wiped node reaches its only seed, which has been wiped too or knows nobody that is up. The seed goes down for 13 s, and another public node returns meanwhile.
The disk is no longer empty, so the judge gives no excuse. But nobody that the node could ask has named that public node, so it can't tell this run from one in which that node has another address.

**Test.** `Deadlines.SeedsThatAreAllDownExcuseAnEmptyDiskAndNothingElse`, `AddressBook.TheFirstCallFromAnAddress…`, `SwarmWithOneSeed` and `SwarmFindingWithOtherDice`.

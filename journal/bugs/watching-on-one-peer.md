# A node that started during a cut watched on one peer of seven

**Found by.** [The outside check of the promises](../checking-from-outside.md), by `3fb37f5`.

**How it showed.** A node lost power during a partition. The new process reached one of the seven peers that it was told to dial, and said `ready` and `watching`.
The outside checker had been changed to allow that.

**Cause.** A majority was counted among the linked peers. Peers that fall silent still count for a while, but a new process has never had them.

**Fix.** A node with several `--connect` peers watches only after it has once been linked to half of them. `ready` waits for that too, but for 10 s at most.
So a node whose list is mostly dead never watches, until its operator mends the list.
A node that finds its peers by discovery waits in the same way, for half of the outbound slots that its address book could fill. Nodes that only named themselves don't count there.
That has the same cost in a network of under four public nodes, if most of the addresses that the node knows are dead. A wiped node whose seed names nobody else can't tell a cut from a small network.
The checker no longer excuses a new process.

**Test.** `Outage.ANodeThatStartsWithOneOfSevenNamedPeersIsNotReadyAtOnceAndKeepsUpOnlyWithFour` and the test after it, in tests/relay/outage_test.cpp. `Discovery.TheRelayIsToldHowManyPeersToExpect...` has the other half.

# What is left open in timing

## The swarms' failures, by cause

| cause | seeds | how we know |
| --- | --- | --- |
| [A wiped node's only seed goes away](wiped-without-a-seed.md) between its handshake and its answer. | 73001224; `--shops --edges` 61012659 | The first passes if the seed crashes 0.3 s sooner, or 1 s later. The second [was traced](three-swarms-said-lost.md). |
| A wiped node has one seed. | 63013028 | It passes with two. |
| [The chain's software starts over 10 s late](late-chain.md). | `--shops --edges` 61005414, 87000803 | They pass with no such lag. |
| [Seconds of payments fill the pools](tor-senders-overfill-small-pools.md). | `--shops --edges` 61003582 | It passes with pools of 512 MB. One payment reaches one node 0.2 s after the 30 s, so the judge also calls it lost. |
| A public node is cut off with no peer. | 72012985 | The payment is late only in its own node's pool, and leaves at the heal. |

In `--shops` 85004606, two payments get a needless `proxy-down`, on links of 150 ms with hostile nodes. There was no time to trace it.

A change to a scenario also changes its dice, so those checks are hints and no proof.

For the judge, a dial has succeeded once its handshake ends. The node learns its first address a round trip later. A listener could close that gap by sending addresses with its handshake.
That would change the wire, and send addresses on quiet links too. It would gain a wiped node one round trip, and was not built.

## Cases with no page of their own

No cure was built for these.

| case | what a cure would cost | test |
| --- | --- | --- |
| A public node that is cut off alone keeps its payments out of its own pool. | At the heal, any stranger's tally would find them there and nowhere else. The node's own digests would show them too. So every node that had been alone would have to put off all tallies by seconds, whether it had paid or not. | `APublicNodeThatIsCutOffAlone…` |
| Both first hops read slowly. | A third hop would carry the rest, and is a third chance of meeting a spy. Two spies could bring that about at will. | `TwoFirstHops…` |
| One public node in a thousand is on a home node's side. | It keeps about 500 addresses, and tries 32 a second. It would need the whole network's, at twice that pace, whenever its own line is down. | `OnASideWithOneNodeInAThousand…` |
| Hops restart, and their blocks come 20 s late. About 7% of all payments are then late in `late-blocks-after-a-restart`. | A sender would have to launch, or try ever more hops, until it met one with the block. [That named its senders](silence-taken-for-a-black-hole.md). | `test_hops_whose_blocks_are_late…` |
| One payer has 512 KiB unsettled. | [With a cap of 8 MiB](../spam.md), funded spam made the p99 5.9 s in place of 2.1. | `test_a_funded_payer_can_have…` |
| A few seconds of payments fill the pools. | A stem hides a payment from the other senders' nodes. They would have to refuse while the pool is under half full, which [the fourth promise forbids](tor-senders-overfill-small-pools.md). | `test_pools_that_a_few_seconds…` |

## Runs across machines

[Runs 03, 08, 10, 12 to 14, and 21 to 23](../../results/cluster/README.md) broke deadlines, each with machines that were overloaded. Runs 25, 27 and 28 had such faults too, and held.
Run 35 held, but its slowest payment took 4.88 s where the simulator's took 1.50. None of these was traced or repeated, since that takes many machines.

## One node misses the 30 s

In `swarm --seed 73001224`, one node gets 182 payments up to about 11 s after that deadline. `a106f72f` does the same. There was no time to trace it. `test_no_node_of_a_rare_swarm…` is expected to fail.

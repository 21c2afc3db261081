# What is left open in timing

## The swarms' failures, by cause

| cause | seeds | how we know |
| --- | --- | --- |
| [A wiped node's only seed goes away](wiped-without-a-seed.md) between its handshake and its answer. | 73001224; `--shops --edges` 61012659 | The first passes if the seed crashes 0.3 s sooner, or 1 s later. The second [was traced](three-swarms-said-lost.md). |
| A wiped node has one seed. | 63013028 | It passes with two. |
| [The chain's software starts over 10 s late](late-chain.md). | `--shops --edges` 61005414, 87000803 | They pass with no such lag. |
| [Seconds of payments fill the pools](tor-senders-overfill-small-pools.md). | `--shops --edges` 61003582 | It passes with pools of 512 MB. |
| A public node is cut off with no peer. | 72012985 | The payment is late only in its own node's pool, and leaves at the heal. |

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

[The older runs across machines](../../results/cluster/README.md) that broke deadlines were not repeated.

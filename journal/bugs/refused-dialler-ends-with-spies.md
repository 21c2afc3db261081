# A node that was refused ended up with spies

**Found by.** The review of `3fb37f5`.

**How it showed.** Spies that poisoned discovery and filled the honest nodes' slots named 22 to 24% of home senders. They were a tenth of the public nodes, but 15 to 16% of first hops.

**Cause.** An honest node that was full said goodbye, and the dialler moved on to the next rank. A spy always had room.

**Fix.** Once its slots are full, a node asks again at each full node that ranks above one of its peers. It asks urgently, so that node evicts somebody. It does this six times at most for each address.
It insists on all eight links, and not on its first hop alone. Otherwise the one link that came late would show which hop is the first.

| tries for each address | 0 | 1 | 2 | 3 | 6 |
| --- | --- | --- | --- | --- | --- |
| hostile nodes' share of links, on a bad seed. They are 15% of the public nodes | 27.7% | 20.1% | 18.6% | 17.9% | 17.7% |

[poisoning-spies.toml](../../scenarios/poisoning-spies.toml) now names 18.3, 14.9 and 16.2% on the fresh seeds 107 to 109.

The cost comes only while honest nodes are full. Each such link then evicts another, which may be honest and insist in its turn. In this scenario that goes on for over a minute.

On 300 nodes with just as many slots as they need, links were still changing after two minutes. At ten payments a second, a home node's overhead rose from 27 to 51%. No payment was late.

The six tries were at first never renewed, so six evictions kept a node out for as long as it ran. Now one comes back each hour. That costs a full node at most one more eviction an hour, for each dialler that ranks it so high.

**Still open.** Strangers can ask urgently too, and the simulator's spies do so with `insists = true`. Nine seeds of ten then name 14.3 to 18.2%. Seed 103 names 22.6%, and is the expected failure `insisting-spies`.
A stranger who evicts a node six times keeps it out for an hour or so, and must then evict it again. Strangers with thousands of addresses can still [keep a newcomer out](no-place-for-a-returning-peer.md).

**Test.** `OutboundSelector.AGangThatFillsEveryOtherNodeWinsNoMoreLinksThanItsRanksGiveIt`, `OutboundSelector.ItSoonStopsInsistingAtANodeThatKeepsEvictingIt` and `OutboundSelector.ItInsistsAgainLongAfterItWasEvictedTooOften`.

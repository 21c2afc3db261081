# Full pools between two rivals were as good as a partition

**Found by.** [The check of evidence in full pools](../evidence.md#full-pools). That a count can run too was first shown at `54622ff0`, and with pools of one size at `96436352`.

**How it showed.** Most of a network filled its pools during a partition, and held a rival. After the heal, the only link to the shop's side was one that a full node had dialled. The count ran on, even if that very node held the rival.

**Cause.** A node checks an inbound peer only when that hints, and a hint came only from a round. A full node begins no round. So the shop's side, which had room, never fetched anything from it.

**Fix.** A node that has had no room for a round in two tally periods hints to that outbound peer, once for whatever it has taken since. The peer then fetches all that it holds, and so do the nodes behind that peer.
A node whose pool is no larger gets the rival, or fills up and shows no count. No word is trusted, since the peer fills only with valid payments. Older peers heed the hint too.

**Cost.** A whole round for each such hint, at a peer that has room.

**Test.** `FullPools.AShopBehindThem…`.

## Sifting

Evidence went with the count, and with it a full node's way to learn of a rival. Two rivals in two full pools then stayed `covered` again.
A full pool now goes on with its rounds of tallies, and fetches what its peers hold. It takes the rival of an entry into a reserve, and keeps only the header of anything else, so that it fetches that once.
So both spends are in the pool and flagged, where evidence only ended the cover. It needs no message of its own, and older peers serve it.

| `full-pools-apart.toml` | seeds with a silent rival |
| --- | --- |
| `b9bb2ddb`, seeds 1001 to 1300 | 119 of 300 |
| Sifting, seeds 1001 to 2000 | 0 of 1,000 |

Seeds 1161, 1648, 1818 and 1871 have late and lost payments in both. They are not traced.

| other options, on paper | why not |
| --- | --- |
| Only a reserve for rivals | A full pool fetches nothing, so none would come. |
| Ask peers for rivals of each entry, as evidence did | 76 bytes an entry in place of 300, but a new message, and a second flood for those that hold the same spend as their peers. |
| Keep what has no room among the declined | Each block would have it all fetched again. |
| Cover nothing while the pool is full | The judge would pass, and neither spend would be flagged. |

Sifting is paid from the links' budgets. With a default pool, eight links have saved up for about 1.4 million payments. That is computed, and was not run.

## What is left

The nodes between may have smaller pools than the shop's side, or be short of disk, and hold neither rival. Both then stay `covered`, and the count runs if few on the shop's side have dialled those nodes. Both covers end within 10 s of a block that makes room.
The promise for covers excuses "a backlog that can't fit a node's link in that time, or its pool". "No unpaid sale" excuses only a partition, so the count is a bug.

The shop's side can't cure it alone. All that it gets from those nodes is a small pool and the word that it is full, and a stranger can send just that to a network that is whole. To stop the count in one case is to stop it in both.
So the full nodes would have to carry something of payments for which they have no room. That is not shown to be impossible, but it is a second relay.

| weighed | why not |
| --- | --- |
| End every cover while the pool is full | Neither node with a cover is full. |
| End it while any peer is full | The full nodes are inbound there, and any stranger can say so. |
| Let full nodes carry evidence of every spend | Nothing marks the one with a rival. Each link would carry 120 bytes of offer, question and answer for every payment: 48 kB a second at the usual load, or three times a public node's allowance. |
| Keep the last 30 s of payments outside the pool, and pass them on | It needs its own offers, requests and budgets, and misses two rivals that are both older than a heal. |
| [Make evidence of what they turn away](blockless-node-between-rivals.md) | They fetch nothing. If they did, the first of a row would have one spend, and the last the other. |
| Let them pass questions on | Nothing proves a question, so strangers could use up any quota for nothing. |

`KnownIssue.RivalsWithOnlyFullPools…` shows it.

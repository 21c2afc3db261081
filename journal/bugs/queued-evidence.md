# A shop's count ran while the evidence against it was queued

**Found by.** Known at `a106f72f`, as one of [the limits of evidence](../evidence.md#what-is-left).

**How it showed.** The only node between a shop and most of the network was 50 s slow. A cheat with 14,000 funded payments sent a rival to each, which that node turned away.
Their evidence crossed at 1,000 pieces a second, and the count of a sale at the end of the queue passed 10 s. A node whose room for rivals was used up dropped such evidence for good.

**Cause.** A node took silence for an answer while a bound was holding the answer up.

**Fix.** A node shows no count while new evidence has been coming at over 8 kB a second for 3.5 s, or while it can't check all that is offered, or while its rivals would fill three quarters of the least room that a node has. That room grew from 1 to 12 MiB.
What leaves a queue goes on to every node that holds the entries, so each sees the flood for itself. Only checked pieces count, so offers that cost nothing stop no shop.
An outside check then put a home node between, whose budget let evidence out too slowly to look like a flood. It now lends for a new piece, as for an entry.

| tried or weighed | why not |
| --- | --- |
| Stop only where evidence is queued, and say so as deafness | The queue is at one peer of many, and the nodes after it keep pace. No majority forms. |
| End `watching` in a flood | Built first. Every count then began again, and two tests of `CheatWithManyAccounts` failed. A short flood every 10 s would also have stopped all shops, and processors with them. A count now resumes where it would be, since all the evidence is then in. |
| Go by the node's own room for rivals | An outside check gave the node between a smaller pool than the shop's, and the shop shipped. |
| Serve payers in turn | Each decoy has its own payer. |

**Cost.** A cheat who keeps up 8 kB a second of funded rivals that travel only as evidence makes honest sales wait for their blocks.

**Left open.** A queue that drains at under 8 kB a second: `KnownIssue.NoShopShipsWhileEvidenceIsQueued…`. The shop's side then gets the same bytes as from a cheat who sends rivals at that pace and queues nothing.
So a lower threshold only makes it cheaper to stop every shop, and leaves a still slower link. Such a link carries a fifteenth of the usual load.
[Decoys that only the node between holds](decoys-that-no-shop-holds.md) are cured.

**Test.** `DatedBridge.NoShopShipsWhileThousandsOfFundedRivals…` and `DatedBridge.NoShopShipsOnceRivalsHaveUsedUp…`.

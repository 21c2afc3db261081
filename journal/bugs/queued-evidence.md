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
That holds at any pace. The node between can't rank the decoys below the sale, since each is a funded payment that may be covered, and no shop may say which it follows. The cheat can add decoys until the sale's piece comes after 10 s.
Until then the shop's side has the same checked pieces in both cases. It also has offers and the word of that one inbound peer, which a stranger can give for nothing. So a rule that stops the count behind a link that brings *n* pieces a second lets any cheat stop every count for *n* fees a second.
As *n* nears 0 that is free, and a link that brings no piece in 10 s is a partition. The threshold only chooses between the two harms. A link below it carries a fifteenth of the usual load.
Two more cures were looked at after `749faea0`.

- **A threshold of 5.8 kbit/s**, about the least that keeps a link. It was built. The expected failure then passes, and so do the other tests of evidence in tests/watch. But four funded rivals a second would stop every count of any network, where it now takes 41, and round trips of over 2.5 s would stay open. It was undone.
- **Asking in a random order, and stopping only the counts of payers that such a peer still offers.** A false offer would soon be drawn, so that does tell a queue from a stranger's bluff. But an offer takes 44 bytes, so nine times the decoys queue the offers themselves, and the argument above holds again. It was not built.

So this is no proof that nothing can be done. It shows that each cure for a thinner link makes it cheaper to stop honest sales.
[Decoys that only the node between holds](decoys-that-no-shop-holds.md) are cured.

**Test.** `DatedBridge.NoShopShipsWhileThousandsOfFundedRivals…` and `DatedBridge.NoShopShipsOnceRivalsHaveUsedUp…`.

# Decoys that no shop held kept a rival's evidence back

**Found by.** Reading [the cure for queued evidence](queued-evidence.md). It was first reproduced at `54622ff0`, in the relay's test network.

**How it showed.** The only node between a shop and a rival was 50 s slow. A cheat gave it 13,000 to 30,000 entries that had expired everywhere else, and a rival to each. The count of a sale then ran for the whole test, 15 s.

**Cause.** A shop notices a queue only by evidence against entries that it holds. These decoys used up four things unseen.

- **The link.** Peers dropped the node for pushing what had just expired by their clocks.
- **The offers.** They went in order, as fast as the peer's budget paid.
- **The room** for rivals.
- **The checks.** 120 strangers could use up 7 s of them at once, with evidence that was no news.

**Fix.** One rule: what a shop can't see never holds up what it needs. A dispute is *urgent* if it is its payer's lowest, and the entry could be covered at a node with nearly our clock.
Every pool takes such an entry, so a flood of urgent evidence shows at every shop. Urgent disputes are offered and checked first, and have room of their own. Only they count as a flood.
A public node also excuses a peer for what has expired within the last minute, as it did for what is dated up to five minutes too far ahead.

| weighed | why not |
| --- | --- |
| Stop counting when a peer says that it has a queue | The node between may be an inbound peer, and any stranger can say so. |
| Offer first what the peer's tallies have shown | A node has no tallies of inbound peers. |
| Call urgent whatever is within reach | Reach differs between pools if the payer skips a nonce. |
| Drop what is not urgent | The cheat sends the missing nonce afterwards. So ranks are looked at again every 2 s. |

The first version still counted every piece as a flood. Short pages made a flood of expired rivals last longer, and two tests of `CheatWithManyAccounts` failed.

**Cost.** Up to 12 MiB more under attack, and twice the checks. A dispute is offered once more when its rank changes, as just before it expires. The wire is the same.

**Not tried.** Over 1,700 ordinary double spends a second on links of 150 ms. Their offers can queue too, though behind those that travel only as evidence.

**Test.** `DecoysBetween.*`.

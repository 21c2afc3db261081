# A node that lacked blocks kept a sale and its rival apart

**Found by.** Known at `749faea0`, as what [the peers' time](booted-node-was-a-partition.md#what-is-left) could not cure. The second row came from asking what else such a node gets wrong.

**How it showed.** The only node between a shop and most of the network had no new block. It turned away a sale and its rival, and the shop's count passed 10 s.

| why it turned both away | what else it took |
| --- | --- |
| It had booted ten minutes fast. | One outbound peer that lied, ran an older release or had booted too. |
| It lacked the block that had funded the cheat. | Nothing. Its clock was right, and a restart was enough. Real nodes of `749faea0` show it. |

So no rule for the time could have been the cure, and the veto of a silent peer gave a cheat nothing that a new account did not.

**Cause.** Evidence began only at a pool entry, and such a node may not take either spend.

**Fix.** While a node lacks blocks, it keeps what it turns away. When two spends of a nonce meet there, or one meets an entry, it offers evidence of them.
It judges neither their dates nor their funds. Each peer does that by its own clock and pool, as for any offer, so no word is trusted and older peers need nothing new. With its blocks the node forgets all that, and fetches the spends themselves.

An outside check found two states that the first version missed: blocks that had stopped for less than `--block-timeout`, and a chain whose blocks have no `time`. So the rule now holds without a `time`, and a node also lacks blocks while most of its outbound peers give a greater height.
It also used an offer up, with two far-dated spends and a short-lived entry. Any further spend now renews the offer: `MisledBridge.AnOfferThat…`.

| weighed | why not |
| --- | --- |
| Take the veto from silent peers | Liars could again move a right clock, and the second row would stay. |
| Read an older peer's time from its tallies' minutes | That only shows what it holds to be valid. The cheat dates the other spend earlier. |
| Do it on every node, always | Anybody could have offers sent for unfunded keys. A node with all blocks takes what can be covered. |
| Check each signature as it comes | A new node with no ledger would check all its peers' pools in vain. |
| A share of the room for each link | A body is fetched once, so the cheat brings the sale first, on the link that he then floods. |

**Cost.** Up to 12 MiB while blocks are lacking. Meanwhile rivals of unfunded keys cost the node their checks, and each peer an offer, within the links' budgets. Those peers check nothing and pass nothing on.

**Test.** `MisledBridge.*`, `DatedBridge.NoShopShipsWhileTheOnlyWayAcrossLacksTheBlock…`, `DatedBridge.NorIfItsBlocks…` and `test_a_sale_meets_its_rival_though_the_only_node_between_lacks…`.

## What is left

The two spends must meet in that room. These things keep them from it.

- **Decoys.** The node can't tell a real sale from a new key's payment, which costs nothing. So a cheat can fill any room between the two spends. Or he sends 14,000 pairs first, whose offers held the real one up for over 10 s on real nodes. `KnownIssue.NoShopShipsWhileDecoysFill…` shows it.
- **A spend that is older than the link, and that the clock rules out.** A whole tally skips those minutes. Asking for them would spend the links' budgets on a whole pool, just before the node needs them to catch up. `KnownIssue.NoShopShipsIfTheSaleIsOlder…` shows it.
- **A spend that comes before the node knows that it lacks a block.** Peers tell their height within 0.2 s, unless they run a release without `Height`. A cheat who pays within that time of the first missed block gets through, as real nodes showed. Keeping every declined spend at all times would cure it, and there was no time to measure that under spam. `KnownIssue.NoShopShipsIfTheCheatPaysJustAs…` shows it.
- **A full pool.** Such a node [fetches nothing](full-pools-between-rivals.md#what-is-left).
- **Two such nodes in a row.** Each has one spend, and may not forward it.

That is no proof that nothing can be done. A node could pass each side's whole pool to the other as questions, with no memory. It is the second relay that [full pools](full-pools-between-rivals.md#what-is-left) would need, and was not built.

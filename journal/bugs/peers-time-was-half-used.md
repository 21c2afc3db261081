# A node in doubt used its peers' time in some places only

**Found by.** An outside check of real nodes at `96436352`. The last row is from `swarm --shops`, seed 85001168.

| how it showed | cause | fix |
| --- | --- | --- |
| A node booted 3 hours fast, and went by its peers. Each question for an account gave every sale `uncovered` and `covered`, so any caller of its gateway could push a shop's events out. `best` was empty, or had expired payments. | The API worked out the time for itself, without the peers, and set the policy to that. | It asks the relay. The status says `"source": "peers"`. |
| A machine was off for half an hour of a halt, and its clock stood still. Given the chain's last block, its node acknowledged an expired payment, said `bad-expiry` to a valid one, and took none from its peers. | One block and the wall clock made the time stand, and the peers were no longer asked. | They are asked until three blocks agree. The doubt lasts while most have given a time, and all those times are over two minutes later. |
| After a restart with a fast clock, wallets got `ledger-behind` throughout a halt, though all peers agreed with the remembered time. | That case was decided before the peers were asked. | The peers come first. |
| `lookup` called live entries `missing` after a fast boot. | It knew nothing of the doubt. | It finds them. A `503` was tried first, but one id that had really expired then held up a whole lookup until a block came. |
| Eight valid payments got the final `bad-expiry`, at a node whose clock was just a minute from its only block. A step of the clock does the same. | The range of expiries went by this moment's doubt, but the kind of refusal by the last review's. | Both go by this moment's. |

Peers can now keep a doubt up, but still can't end one. A block can come late but not early, so only a later time counts against it.

**Cost.** A node whose outbound peers all lie stays in doubt, and goes by their time, until its third block. One was enough.

**Test.** `PeersTime.*`, `DatedBridge.AClockThatHasJustLeft…`, `test_a_node_that_goes_by_its_peers_time…` and `test_a_lookup_calls_nothing_missing…`.

## What is left

- **`at_ms` ignored the peers.** It has since been [cured](wrong-answers-by-the-peers-time.md).
- **A node in doubt shows no count.** Seeds 72000456 and 85002504 have clocks that are minutes apart, and blocks 5 to 7 s apart, so the doubt outlasts a shop's wait.
  A count could rest on the peers' time, but every peer must give one, and a peer in doubt gives none. In such runs about half of the nodes are in doubt. The time could also be three minutes off, where a cover has a margin of two. It was not built. Both seeds [now pass](left-open.md#the-slow-expected-failures).
- **If most peers give no time, one old block still bears a slow clock out**, and covers and counts go by that clock. That is [the limit](../../docs/limits.md) on a boot during a halt.

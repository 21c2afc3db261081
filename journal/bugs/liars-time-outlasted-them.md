# Lying peers had more say in the time than one honest peer could undo

**Found by.** A second reading of [the cure for a booted node](booted-node-was-a-partition.md), at `28ab8073`, gave the first two as leads. All three were reproduced at `96436352`, in the relay's test network.

| how it showed | cause | fix |
| --- | --- | --- |
| Five liars said that it was 100 minutes later, and hung up. The node kept their time, and acknowledged a payment that was dated by it. | Their word was cleared only when the doubt ended. | It is read from the links at every review. |
| The node did the same beside an honest peer that gave no time, and took such a payment into its pool. | It needed only most peers to speak. An older peer, or one in doubt itself, had no veto. | Every outbound peer must speak. |
| The wall clock was 30 minutes fast. Liars came and went, each 3 s ahead of the last, and the node **deleted a live payment**. | The reckoning follows any step of under 5 s, and did not ask whose it was. | Peers' time never advances the reckoning. |

Once the peers have agreed, a new one has 2 s to speak. Each new link would otherwise move the time there and back, and have the pool read again. That is no more than if it had been dialled 2 s later.

An outside check found two faults in the veto.

- Beside one older peer, a slow node acknowledged an expired payment that four peers could have ruled out. Holding back is safe, so it now takes only a majority: the payment must suit one of the times given.
- A silent peer that hung up every 3 s moved the time with each link, which gave 300 sales 4,800 `uncovered` in a minute. A veto that ends an agreement now lasts until no peer has been silent for a minute.

**Cost.** One silent outbound peer now leaves a node in doubt to its own clock, where it took half of them. If that clock is wrong, it misses payments until its first blocks, as `a106f72f` does: `KnownIssue.ANodeWithAWrongClockGetsPayments…`.
Liars can get its wallets `ledger-behind` until then, if every honest peer is silent. Five seeds of 400 in `swarm --shops` had such refusals, and the same five had them without the veto. And
[what a hostile peer could do](booted-node-was-a-partition.md#what-is-left) an older one can too. That page shows that no rule can have both.

| weighed | why not |
| --- | --- |
| Read an older peer's time from the expiries of what it sends | That bounds it only to 70 minutes, and not at all on a quiet network. |
| Let a peer in doubt give its wall clock | Nodes of `96436352` would take that for a time that blocks bear out. |

**Test.** `AmongLiars.*` and `PeersTime.*`. `DatedBridge.OneHonestPeerKeepsLiars…` had relied on the first bug, since its liars were dropped for silence long before its end. It now replaces them every 2 s, and asserts the same.

## A liar that came and went

A peer that gave a false time, and kept hanging up, still moved a wrong clock's time with each link. [That has its own page](wrong-answers-by-the-peers-time.md).

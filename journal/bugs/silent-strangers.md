# Silent strangers kept the first node of a network from being `ready`

**Found by.** Already known at `3fb37f5`.

**How it showed.** Ten strangers linked to a public node that had no outbound peer, and answered no tally. The node was not `ready` for as long as they stayed. The test had been changed to one stranger.

**Cause.** Such a node asked half of its inbound peers for evidence, and strangers can be any share of those.

**Fix.** One inbound peer that the node has caught up with is now enough, on three conditions. That link is 5 s old, and so is the node's last freeze or lack of room, so the others have had time to show a backlog. No backlog is coming in.
And the node has had no outbound peer for 10 s, so losing those still ends `ready` at once.
Strangers can still keep it unready by bringing 26 new payments a second as a backlog. It then really has not caught up.

The cost: such a node stays `ready` when most of its inbound peers are cut off, since it can't tell them from silent strangers. `watching` still needs the majority, so no shop is misled.

**Test.** `FalseBacklog.StrangersCannotKeepANodeWithoutOutboundPeersFromBeingReady`, as it first was, and `FalseBacklog.NorCanStrangersThatAnswerAndThenFallSilentAltogether`.
`FalseBacklog.ANodeWithoutOutboundPeersIsNotReadyWhileMostSupplyARealOne` guards the other side.
So does `FalseBacklog.OneQuickStrangerDoesNotMakeANodeReadyJustAfterAFreeze`. The first version of the fix failed it.

# A stranger's replay of old payments got wallets refused

**Found by.** Already known at `3fb37f5`. The review of `3fb37f5` reproduced it.

**How it showed.** A public node came back from an absence, and its chain's software had not yet given it the blocks that it missed. A stranger handed it 120,000 old payments. It then refused a steady wallet, while the network's true load was 100 a second.

**Cause.** Those payments were unsettled by the node's own ledger, so they counted as fresh traffic, and looked like an overload.

**Fix.** A node that follows a chain measures the network's rate only by what its outbound peers bring. In a large network that is nearly everything. In a network of a dozen public nodes it may be half, so they see an overload later.

A hostile outbound peer could still do the same. But an old payment is no news to the honest peers, so their ordinary tallies don't show it.
A delivery now counts only for the share of recent entries that the median outbound peer's last tally showed.

That evidence takes about three seconds, and during a catch-up there is none. But each subscribed peer's pushes and offers show the network's rate by themselves, at once.
So deliveries also count for no more than one and a half times what the median peer tells of. The cost is that a node whose peers mostly lag far behind sees an overload later.

Two peers have no median, and at first a node with two had no such limit. It now goes by the one that tells less, and does so while it catches up with either. So that peer can hide an overload from it, which breaks no promise.

**Test.** The suite `TraitorsReplay`, `Replay.OfWhatALaggingChainHasYetToConfirmGetsNoWalletRefused` and `OneTraitor.CannotGetASteadyWalletRefusedByReplayingWhatALaggingChainHasYetToConfirm`.

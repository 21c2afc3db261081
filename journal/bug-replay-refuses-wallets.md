# A stranger's replay of old payments got wallets refused

**How it showed.** A public node came back from an absence, and its chain's software had not yet given it the blocks that it missed. A stranger handed it 120,000 old payments. It then refused a steady wallet, while the network's true load was 100 a second.

**Cause.** Those payments were unsettled by the node's own ledger, so they counted as fresh traffic, and looked like an overload.

**Fix.** A node that follows a chain measures the network's rate only by what its outbound peers bring. In a large network that is nearly everything. In a network of a dozen public nodes it may be half, so they see an overload later.

A hostile outbound peer could still do the same. But an old payment is no news to the honest peers, so their ordinary tallies don't show it.
A delivery now counts only for the share of recent entries that the median outbound peer's last tally showed.

**What is left.** That evidence takes about three seconds. Steady wallets are spared meanwhile, but one that has just sped up is not. During a catch-up there are no ordinary tallies at all.
Two `KnownIssue` tests in [outbound_attacks_test.cpp](../tests/relay/outbound_attacks_test.cpp) show these.

**Test.** `Replay.OfWhatALaggingChainHasYetToConfirmGetsNoWalletRefused` and `OneTraitor.CannotGetASteadyWalletRefusedByReplayingWhatALaggingChainHasYetToConfirm`.

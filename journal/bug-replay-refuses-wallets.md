# A stranger's replay of old payments got wallets refused

**How it showed.** A public node came back from an absence, and its chain's software had not yet given it the blocks that it missed. A stranger handed it 120,000 old payments. It then refused a steady wallet, while the network's true load was 100 a second.

**Cause.** Those payments were unsettled by the node's own ledger, so they counted as fresh traffic, and looked like an overload.

**Fix.** A node that follows a chain measures the network's rate only by what its outbound peers bring. In a large network that is nearly everything. In a network of a dozen public nodes it may be half, so they see an overload later.

**What is left.** A hostile outbound peer can still do the same.

**Test.** `Replay.OfWhatALaggingChainHasYetToConfirmGetsNoWalletRefused`.

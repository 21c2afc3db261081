# A repeat is called unfunded at a node that is a block behind

**Found by.** The swarm, in `--shops` seed 14113631.

**How it showed.** One node acknowledged an honest payment. Its wallet repeated it at another node 2.4 s later, and got `422 unfunded`. The payment still reached every node in time.

**Cause.** The payer spends its money as soon as it comes. The second node had the block that funded this payment, but was still waiting for the next one.
The payment had not reached that node yet. Five later ones had, which the payer had signed on the next block's money.
A node takes a wallet's payment only if the balance pays for it together with the payer's other open payments. By the older balance it did not.

The judge excuses `unfunded` only if the node lacked a block that had been made when the payment was signed. This block was made 0.15 s later.
The node could not have known of that money either. So the exception may be too narrow, or the node should ask the wallet to try again.

**Fix.** The node [asks it to try again](../old-ledgers.md), if only higher nonces are in the way.

**Test.** `SwarmFinding.ARepeatIsNotCalledUnfunded…`.

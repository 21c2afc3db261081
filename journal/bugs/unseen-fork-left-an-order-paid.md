# A wallet kept a confirmation that an unseen fork had undone

**Found by.** The wallets' model, during [an earlier fix](forgotten-order-called-paid.md).

**How it showed.** A fork came between two calls, and a bump or another copy of the key spent the nonce. Once nodes had forgotten the payment, the wallet still called it confirmed.

**Cause.** No node kept any trace of the fork.

**Fix.** A node keeps the ids that dropped blocks had confirmed, until a block confirms them again. That leaves few, so they can stay for good.
A wallet asks before it repeats a confirmation that nodes no longer give. If the payment was undone, the order is in doubt.

| what else was weighed | why not |
| --- | --- |
| Never trusting a saved confirmation | Every id would be in doubt on the next day. |
| Telling wallets the depth and time of each fork | Nearly all payments are confirmed again, and would be doubted for nothing. |
| Saving the block's hash, and keeping every hash at each node | It would also serve at a node that never had the dropped block. But that table grows with the chain, blocks need have no hash, and a node that began with a snapshot lacks it. It was not built. |

**Still open.** The node that is asked never had the dropped block, is older, or has lost its file. That is written within a second of the fork, and not before the chain's `204`.
A snapshot that skips the block which confirms a payment again leaves its id there. A paid order is then in doubt, until its payee is asked.
A kill could do that too, as an outside check at `93de8043` showed. A start now passes over the ids that the store has as confirmed.
The rest was looked at again, and not cured. To a node that never had the dropped block, this order looks like every old one that was paid. Only a history of all confirmations or of all blocks' hashes could tell them apart.

**Cost.** A file of 16 MiB at most, a lookup for each confirmed id while any is undone, and one more request for an old order. A lying gateway can put a paid order in doubt.

**Test.** `test_each_wallet_hears_of_a_fork…` and `test_a_kill_after_a_fork…` on real nodes, and `test_a_confirmation_that_an_unseen_fork…`. The model has lost its excuse for this.

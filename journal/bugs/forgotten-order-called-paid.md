# An old order was called paid because its nonce was spent

**Found by.** The work on [orders' ids](../order-ids.md), and an outside check of it at `276ccd8a`.

**How it showed.** An id was repeated after nodes had forgotten its payment. It was called paid, though the payment had expired and another copy of the key had spent the nonce. After a bump it was answered with the version that the chain had not taken.

**Cause.** The wallets inferred a confirmation from a spent nonce, so that a payroll could be run again next day.

**Fix.** A success needs a confirmation that a node gives, or that the wallet has saved. The inference is gone, and so is the note of which version a call returned.

That alone would put nearly every old id in doubt. So each order that finishes also asks about earlier ones whose nonces are spent, the newest first, until one is not shown confirmed.
Through gateways it uses the prefix that the checker has seen already. A longer one would find older payments, but would narrow down the key.
The only way out of a doubt was to give the order up, which pays again. `--was-paid` and `mark_paid` are the other.

The model then found a confirmation that outlived a fork which the wallet had seen. Every call now forgets the outcomes of payments that are open again. If only a stale ledger has the nonce unspent, the call fails and the note stays.
A fork between two calls [needed a trace at the node](unseen-fork-left-an-order-paid.md).

An outside check at `5e6c3161` found three faults in the payee's word. `mark_paid` finished the order, so the same call without an id paid again: only `pay` finishes it now.
An order that was given up and then found paid stayed unfinished, and swallowed each equal one. And the word was refused once a lying gateway had had the nonce signed again.

**Cost.** One more lookup for each order with an id, and for the command line one more sync. The last orders of a run are in doubt later, unless their calls were repeated after the block. On a busy network, so are a light wallet's orders that no other followed within about 10 s.

**Test.** `test_an_id_whose_nonce_another_copy_spent…` and `test_a_forgotten_order_is_paid_only_by…`. The model has another copy of the key, and demands that the very payment which a call names is the confirmed one.

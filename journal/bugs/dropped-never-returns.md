# A payment that was set aside and dropped never spreads again

**Found by.** A tester of the core promises. **It is open.**

**How it showed.** A block left a payment unaffordable, while a flood [set aside](../setting-aside.md) more than twice `--pool-mb`. Nodes dropped the payment, and then its payer got the money back.
The node that had acknowledged it said `seen`. Every other node said `404` until it expired.

**Cause.** A pool refuses what it has dropped, since it would otherwise deliver that id twice.

**Why no design cures it.** A pool on a bounded disk must forget which ids it has dropped, once a flood is large enough. [The store's page](left-open-in-the-store.md) has the count.
So two runs leave it in the same state, though it has delivered this payment in only one of them. When the payment comes again, it must get a new `seq` in the one run, and must not in the other.
The pool can keep either the promise of speed or that of no second delivery. It keeps the second.

Two ways to make it rarer were weighed on paper, and not built.

| option | why not |
| --- | --- |
| Remember each dropped entry's place, and put it back there | It works only up to the limit of dropped ids. And the log, its recovery and its repair would have to take records out of order. |
| Drop the payers with few entries last | A flood from more accounts defeats it, and an account costs only one fee. |

**What a wallet can do.** It can sign the payment again with the same nonce and a later expiry, and send that to another node. The chain can confirm only one of the two, so the shop must be told both ids.

**Test.** `KnownIssue.APaymentThatAPeerHasDroppedSpreadsAgainWithItsPayersFunds`.

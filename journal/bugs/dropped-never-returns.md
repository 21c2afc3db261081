# A payment that was set aside and dropped never spread again

**Found by.** A tester of the core promises.

**How it showed.** A block left a payment unaffordable, while a flood [set aside](../setting-aside.md) more than twice `--pool-mb`. Nodes dropped the payment, and then its payer got the money back.
The node that had acknowledged it said `seen`. Every other node said `404` until it expired.

**Cause.** A pool refused what it had dropped, since it would otherwise deliver that id twice.

**A wrong proof.** We had argued that no design cures it. A pool on a bounded disk must [forget which ids it has dropped](left-open-in-the-store.md). So two runs leave it in the same state, though only one has delivered
this payment, and it must get a new `seq` in just the other. That holds. But it took a place in the log and a delivery to readers for one thing, and only the second must be unique.

| option | why not |
| --- | --- |
| Remember each dropped entry's place, and put it back there | It works only up to the limit of dropped ids. And the log, its recovery and its repair would have to take records out of order. |
| Drop the payers with few entries last | A flood from more accounts defeats it, and an account costs only one fee. |
| Number deliveries apart from positions | It needs a second index, and `seq` may have gaps anyway. |
| **Append it again, and mark the record as no new delivery** | Chosen. It takes one spare bit of the record's stamp. |

**Fix.** The relay no longer refuses what a pool may have dropped. It joins the log as a backlog, so peers fetch it only if they lack it. Lookups, shops' events and `/v1/pool/changes` see it. Only `/v1/pool` skips it.
If a crash undoes the drop after the payment has come again, recovery keeps the later entry. Wallets no longer get `pool-full` for such a payment.

**Cost.** A new reader of `/v1/pool` is not shown it. Its nonce stays in doubt until the dropped range expires, so it is not covered there, and a shop waits for its block.

**Test.** `OwnPayments.APaymentThatAPeerHasDropped…`, `Dropping.AnEntryThatComesAgain…` and `test_a_dropped_payment_spreads_again…`.

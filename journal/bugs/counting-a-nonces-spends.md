# A node miscounted a nonce's spends, and turned confirmed payments away

**Found by.** [The ninth outside check](../outside-checks/ninth.md), as finds 4 and 6. The third was found by reading.

## A retried replacement got `409`

**Cause.** Evidence does not give its rival's id, so the policy filed it under a stand-in. It then counted the replacement and its own evidence as two spends.
A range of heard spends, which a flood makes, counted as a further spend too.

**Fix.** Neither counts any longer. `Chain::rival_in` refuses evidence of the transaction that it is given, so the node asks it whether the evidence is of another.
Comparing the amount, fee and expiry would have needed a wider `Chain`, and let through a third spend that differs only in its payee.

**Test.** `Evidence.AReplacementIsTakenThough…`.

## A start with a fast clock acknowledged a third spend

**Cause.** A start hides at once what the wall clock calls expired, and a hidden spend was not counted.

**Fix.** If the chain gives its time, a replacement of a hidden spend gets `ledger-behind`. One block then shows that the spend is gone, or three bring it back.

| what else could wait | why it does not |
| --- | --- |
| A payment without `replace=true` | With a right clock, that is an honest wallet which uses an expired nonce again after a night off. The fourth promise forbids refusing it. |
| A replacement, where blocks carry no time | The second opinion takes 70 minutes. That same wallet could not bump its new payment for so long. |

In both, the node sees the same with a right clock as with a fast one, and waiting would help only a payer who has signed three spends. So they are [a limit](../../docs/limits.md#the-promises).

**Test.** `test_a_start_takes_no_third_spend…`.

## A confirmed payment got `queue-full`

**Cause.** A payment that a block has listed is still saved before its `202`, since the chain may drop that block. So it shared the outbox's limit with open ones, and was refused with them behind a clogged proxy, or at an overloaded gateway.

**Fix.** In the outbox it has as much room again, which no other payment can take. The proxy and the network's load no longer count for it.
It still gets `queue-full` if the disk takes over a second, or a gateway's store is full. A `202` would then be untrue.

**Tests.** `Admission.AConfirmedPaymentIsAcknowledged…` and `ProxiedPayments.AConfirmedPaymentIsAcknowledged…`.

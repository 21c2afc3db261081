# An old payment that was made was called `replaced`, and the wallet paid again

**Found by.** A tester of the clients.

**How it showed.** A node crashed during `wallet pay`, and the chain confirmed the payment. Hours later the node called it `replaced`. The wallet said "not paid", and the next run paid again.

**Cause.** The node took a spent nonce, with no confirmation in its ledger, for another payment's. But the ledger knows only of recent confirmations. A snapshot does not list older ones, a reset loses them, and the ledger forgets them after 80 minutes.
The outbox keeps an expired payment for longer than that. A start also judged the pool's expired entries in this way, before it set them aside.

**Fix.** An account shows that an own payment is replaced only until five minutes after its expiry. Until then, its confirmation would be under 65 minutes old. After that it takes a confirmed rival in the pool.
A start no longer calls an expired entry `replaced`, unless the ledger has a record of that.

**Cost.** A payment that was truly replaced while its node was off may be `expired`. `wallet pay` then says that it can't tell, and needs `--give-up`.

**Test.** `StoreOnDisk.AnAccountAloneCallsNoPaymentReplacedLongAfterItsExpiry`.

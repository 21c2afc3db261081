# A payment that was made was called `expired`

**Found by.** A reading of the documents and the journal at `a106f72f`.

**How it showed.** A snapshot skipped the block of a payment, or the ledger was reset. The lookup and the shop's events then said `expired`. Other answers also came from what the node lacked:

- A record got `404` after a reset, or if it was one of over 131,072 expired ones and the ledger had forgotten its block.
- `height` was that of a snapshot which listed the payment.
- A repeat got a bare `bad-expiry` once the node had given up its record.

**Cause.** A record already noted that its nonce was spent on something unknown. No state said so, and the lack of a verdict passed for one.

**Fix.** `expired` now needs a ledger in which the nonce is unspent. Any other expired record is `unknown`, a new state and event. A payment with no record gets `404` if it had expired before an incomplete snapshot, or was in the pool then and expires set aside.
`height` is left out if several blocks' ids were listed there, which the record notes. `bad-expiry` says `"outcome": "unknown"` if the bytes may be old.

Three other ways were weighed:

- `404` for records too. That breaks the promise that an acknowledged payment is known for 71 minutes. The older clients call a `404` "unknown", so they treat the new state alike.
- A mark on the event `expired`. An older shop would still take a paid order for unpaid. It ignores a type that it does not know.
- `unknown` for payments with no record. An older `wait_until_safe` would then wait for as long as the node remembers the id, where `404` ends it.

**Cost.** A new type of event is on disk. An older client's `wait_until_safe` for an `unknown` sale waits until its timeout, or until the record goes. Events keep a snapshot's `height`, which readers need as a bound.

**Test.** tests/process/test_proven_answers.py, and the end of the test of 131,072 records in `Safekeeping`. The store's model has lost its excuses for these answers.

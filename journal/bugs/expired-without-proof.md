# A payment that was made was called `expired`

**Found by.** A reading of the documents and the journal at `a106f72f`.

**How it showed.** A snapshot skipped the block of a payment, or the ledger was reset. The lookup and the shop's events then said `expired`. Other answers also came from what the node lacked:

- A record got `404` after a reset, or if it was one of over 131,072 expired ones and the ledger had forgotten its block.
- `height` was that of a snapshot which listed the payment.
- A repeat got a bare `bad-expiry` once the node had given up its record.

**Cause.** A record already noted that its nonce was spent on something unknown. No state said so, and the lack of a verdict passed for one.

**Fix.** A bare `expired` now needs a ledger in which the nonce is unspent. Any other expired record gets the new event `unknown`, and `"outcome": "unknown"` in its lookup. That is a `404`, or `expired` for an own payment. A payment with no record gets `404` if it had expired before an incomplete snapshot, or was in the pool then and expires set aside.
`height` is left out if several blocks' ids were listed there, which the record notes. `bad-expiry` says `"outcome": "unknown"` if the bytes may be old.

At first `unknown` was a sixth `state`. An outside check showed that the last release's `wallet pay` then said "Paid", since after a `202` it takes any state but `expired` for a success. Two other ways were weighed:

- `404` for own payments too. That wallet would do the same, and an acknowledged payment must be known for 71 minutes.
- A mark on the event `expired`. An older shop would still take a paid order for unpaid. It ignores a type that it does not know.

**Cost.** A new type of event is on disk. An older client's `wait_until_safe` that begins after such a sale has expired waits as for any `404`. Events keep a snapshot's `height`, which readers need as a bound.

**Test.** tests/process/test_proven_answers.py, and the end of the test of 131,072 records in `Safekeeping`. The store's model has lost its excuses for these answers.

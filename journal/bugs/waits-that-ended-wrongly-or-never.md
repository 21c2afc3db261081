# A wait said `NotPaid` of a confirmed sale, and another never ended

**Found by.** An outside check of shops and makers of blocks at `a106f72f`. The clients' own pages named the second.

**How it showed.** With `--ledger open`, a node was down from before a sale's block until after its expiry. `wait_until_safe` raised `NotPaid` a second before the block came.
A wait with no timeout never ended, if it began after the node had forgotten the payment.

**Cause.** On an open ledger both clients took the first `expired` for final. And without a payment's terms they knew no expiry.

**Fix.** Every ledger gets the 65 s of watching. An open one can't show that a nonce is unspent, so the wait then ends with `Forgotten`. So does a wait whose payment has been unknown for 70 minutes, the longest that one lives.
Looking in the payee's events would end it sooner, but would make the node follow that key for good.

**Cost.** On an open ledger, a wait for an expired payment takes 65 s more, and ends with another error.

**Test.** `test_a_wait_on_an_open_ledger_outlasts_an_expiry_that_a_late_block_takes_back` and `test_a_wait_for_a_payment_that_stays_unknown_ends_after_the_longest_life`.

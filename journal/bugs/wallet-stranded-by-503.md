# A `503` stranded all of a wallet's later payments

**Found by.** The review of `3fb37f5`.

**How it showed.** After `503 pool-full`, `wallet pay` said "Paid" for payments that no block could confirm.

**Cause.** The refused payment kept its nonce, but nobody had its bytes. A chain confirms nonces in order, so nothing could pass the gap.

**Fix.** With `--ledger chain`, the wallet first sends every earlier payment that is not confirmed. It signs nothing while the node lacks one. That also mends the gap that a lost data folder leaves.
It costs a request for each such payment. One that the node goes on refusing holds up the wallet until five minutes after its expiry.

**Test.** `test_a_new_payment_follows_one_that_got_a_503_which_is_still_paid_only_once` and `test_a_node_that_has_lost_an_earlier_payment_is_given_it_again`, in tests/process/test_paying_once.py.

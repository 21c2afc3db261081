# The wallet took a proxy's answer for the node's

**Found by.** The review of `3fb37f5`.

**How it showed.** A proxy lost the node's `202` and answered `504`. The wallet freed the nonce, and signed another payment with it.

**Cause.** Every status but `503` counted as a final refusal, and every JSON document under `300` as success.

**Fix.** A refusal is final only if it is a node's problem document. Success must name the payment's id. All else is retried, and leaves the payment unfinished.

**Test.** `test_a_proxys_answer_is_not_taken_for_the_nodes`, in tests/process/test_paying_once.py.

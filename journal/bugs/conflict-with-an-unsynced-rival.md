# A crash erased the rival for which a wallet had got `409`

**Found by.** A run of `blackouts` showed it once.

**How it showed.** A wallet was told that its nonce was taken. After a power cut the node held no spend of it.

**Cause.** Only a replacement waited for its rival's sync.

**Fix.** So does every `conflict`, and gets `queue-full` if the disk takes over its second. A lookup waits for the rivals that it names, as it did for the payment. On a stalled disk it then names them all the same, since hiding a rival is worse.

**Cost.** Such an answer takes one sync.

**Test.** `test_a_rival_that_a_refusal_names_outlives_a_crash`. The lookup of a payment that is still `relaying` did not wait at first: `test_a_lookup_of_a_relaying_payment_waits…`.

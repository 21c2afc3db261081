# A payer's higher nonces used up its balance, and the lowest was refused

**Found by.** [The fix for a payer at its cap](payer-stuck-at-its-cap.md) left it open.

**How it showed.** Nonce 0 got `queue-full` at every try, so no payment of that payer was confirmed until all had expired.

**Cause.** That fix let the payment which fills the first gap ignore the higher nonces only for the cap.

**Fix.** It now ignores them for the balance too. Peers would always have taken it. The first try let a replacement do the same, so that a bump could unfund the payer's later sales.

**Cost.** The node acknowledges more than the payer owns. The highest nonces are set aside until it has the money.

**Test.** `test_a_payment_that_only_higher_nonces_crowd_out…`.

# Three gateways that swallowed a payment made it late

**Found by.** [The design of gateways](../gateway.md), which named it as its price.

**How it showed.** The fourth carrier got the payment after up to 8 s, which left too little of the 10 s.

**Cause.** The wallet waited 2 s after each carrier, whatever time was left.

**Fix.** The third and fourth get it together, after 6 s at most. The lab's light wallets do the same. Gateways that also draw out their answers can still add 3 s for each request.

**Cost.** The last spare learns of a payment that two others have swallowed, and not only of one that three have.

**Test.** `the_last_carrier_gets_a_payment…` for all three wallets, and `test_a_payment_that_three_gateways_swallow…`.

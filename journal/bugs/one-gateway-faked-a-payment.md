# One lying gateway made light wallets report a payment that no node had

**Found by.** An outside check of the wallets at `a106f72f`.

**How it showed.** The stand-in swallowed a payment and listed it. At the retry the checker's list was cut, so the stand-in's word alone counted.

**Cause.** Any one listing proved that a payment was out, even from a gateway that had been given its bytes.

**Fix.** A state needs two gateways that agree. A delivery needs a checker, or else two gateways.

**Cost.** While only one of several gateways answers, a payment is sent but the call fails. With two gateways, a call takes a second longer.

**Test.** `test_a_stand_in_that_was_given…` and `test_one_gateways_word_is_not_enough…`.

# A bump that could not be afforded used up the one replacement

**Found by.** An outside check of the wallets at `a106f72f`.

**How it showed.** Through gateways, the clients could no longer cancel a payment of nearly the whole balance.

**Cause.** They checked funds only for new payments, and no gateway's refusal is final.

**Fix.** Replacements pass the same gate.

**Cost.** One more request for each.

**Test.** `test_a_bump_that_cannot_be_afforded…`.

# `wallet watch` gave no alert for a rival that came first

**Found by.** An outside check of the wallets at `a106f72f`.

**How it showed.** Only the payment's `conflicts` showed the double spend.

**Cause.** The stream had passed the rival before it concerned this payee.

**Fix.** The command fetches each rival that a payment names, and shows each alert once.

**Cost.** One request for each conflict. Such an alert has its payment's `seq`.

**Test.** `test_a_watching_wallet_is_alerted…`.

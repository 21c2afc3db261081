# After a spike, gateways seemed not to list a payment

**Found by.** An outside check of the wallets at `a106f72f`.

**How it showed.** Behind 200,000 newer payments, `wallet status` denied one that all three held.

**Cause.** The wallet added nine bits at most to its prefix, and a list that was still cut counted as "no".

**Fix.** It narrows up to 20 bits, and a cut list is silence.

**Cost.** A liar can draw 20 answers for one question.

**Test.** `test_a_list_is_narrowed…`.

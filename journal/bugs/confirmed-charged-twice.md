# A repeat of a confirmed payment was charged twice

**Found by.** A tester of the core, on real nodes.

**How it showed.** A wallet repeated a confirmed payment at a node that had the block but not the payment. For the next 1.5 s, its next payment got `422 unfunded`, though the balance was enough.

**Cause.** The node charged every own payment that was on its way against the balance, even one whose nonce the chain had spent. The balance was already without it.

**Fix.** Only nonces from `next_nonce` up are charged. It costs nothing.

**Test.** `Settlement.ARepeatOfAConfirmedPaymentIsNotChargedAgain`.

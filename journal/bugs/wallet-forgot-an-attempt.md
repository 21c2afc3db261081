# The wallets paid twice when they had forgotten an earlier attempt

**Found by.** A tester of the clients, on real nodes.

**How it showed.** The user ran the same command until it succeeded, as advised, and the shop was paid twice. There were four ways:

- A payment was unfinished, and expired. The wallet signed the order again with the same nonce. A reorganisation then confirmed the first attempt, and the wallet said "not paid" of the second.
- A payment to somebody else took the expired one's nonce, before such a reorganisation.
- The wallet's clock was 8 minutes fast, and an earlier payment had expired. The wallet took a live payment for dead, and signed it again with that lower nonce.
- examples/wallet.py was killed in one order. A run for another order finished that payment, and forgot it.

**Cause.** `wallet pay` remembered only the latest payment with each nonce. It also asked the node only about the payment whose nonce it reused. The example remembered only one payment.

**Fix.** A payment stays unfinished until its own order is reported, whoever has its nonce now. The command first asks the node about every earlier attempt, and reports one that is confirmed.
It signs again only if they are all dead, and only with their nonce. Then no branch can confirm two of them. Otherwise it is in doubt, and says to ask the payee.
So it is if one attempt is `replaced` and there were others. The file's format is the same. The example does likewise, with a list `aside` in its file.

**Cost.** An unfinished payment that expired now needs `--give-up` if its nonce went to another order, or if a lower nonce is free. Before, it was signed again unasked.

A first fix allowed a lower nonce too. A fast clock could then still pay twice, at a node that had never heard of the earlier attempt.

**A fork and a fork back.** A tester of the fix found a fifth way. A fork replaced a sole attempt, so the wallet said "not paid" and forgot it. The next run signed a new nonce, and the chain then returned to its first branch and confirmed both.
Now a replaced payment stays unfinished too, so paying that order anew needs `--give-up`. The tests are `test_a_replaced_payment_is_not_made_twice…` and `test_the_wallet_pays_once_when_the_chain_returns…`.

**Test.** In tests/process/test_paying_once.py: `test_a_payment_whose_nonce_was_used_again_is_not_made_twice_if_a_fork_confirms_it`, and the four after it.
In test_examples.py: `test_the_wallet_pays_once_when_another_order_comes_between_its_crash_and_its_next_run`, and the two after it.

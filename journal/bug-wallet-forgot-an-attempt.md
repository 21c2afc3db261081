# The wallets paid twice when they had forgotten an earlier attempt

**Found by.** A tester of the clients, on real nodes.

**How it showed.** The user ran the same command until it succeeded, as advised, and the shop was paid twice. There were four ways:

- A payment was unfinished, and expired. The wallet signed the order again with the same nonce. A reorganisation then confirmed the first attempt, and the wallet said "not paid" of the second.
- A payment to somebody else took the expired one's nonce, before such a reorganisation.
- The wallet's clock was 8 minutes fast, and an earlier payment had expired. The wallet took a live payment for dead, and signed it again with that lower nonce.
- examples/wallet.py was killed in one order. A run for another order finished that payment, and forgot it.

**Cause.** `wallet pay` remembered only the latest payment with each nonce. It also asked the node only about the payment whose nonce it reused. The example remembered only one payment.

**Fix.** A payment stays unfinished until its own order is reported, whoever has its nonce now. The command first asks the node about every earlier attempt, and reports one that is confirmed.
It signs again only if they are all dead, and only with a nonce that is no higher than theirs. Then no branch can confirm two of them. Otherwise it is in doubt, and says to ask the payee.
So it is if one attempt is `replaced` and there were others. The file's format is the same. The example does likewise, with a list `aside` in its file.

**Cost.** An unfinished payment that expired, and whose nonce went to another order, now needs `--give-up`. Before, it was signed again unasked.

A lower nonce is safe only because the earlier attempt has expired. So a clock that is over five minutes fast is still a danger, at a node that has never heard of that attempt.
"Not paid" is still said of a sole attempt that is `replaced`. That is true of the node's branch, and a further reorganisation could undo it.

**Test.** In tests/process/test_paying_once.py: `test_a_payment_whose_nonce_was_used_again_is_not_made_twice_if_a_fork_confirms_it`, and the three after it.
In test_examples.py: `test_the_wallet_pays_once_when_another_order_comes_between_its_crash_and_its_next_run`, and the two after it.

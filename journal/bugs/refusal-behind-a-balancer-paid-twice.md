# A refusal from a load balancer's second node had an id paid twice

**Found by.** An outside check of the clients at `54622ff0`.

**How it showed.** nginx repeated a payment whose answer was lost. The first node had taken it, and the second said `unfunded`. The same call then signed the next nonce, in all three wallets and the example.

**Cause.** A node's final refusal erased the payment, so nothing tied the order to its nonce.

**Fix.** The nonce is freed, but the payment is kept. The next call for that order first asks about it. If it is out, it is the order's again.
If its nonce was spent on nothing that the wallet knows, the order is in doubt.
At first that held only after the expiry, and a refused bump was still erased. An outside check at `9085b620` broke both, at a node that had the nonce spent by a snapshot and by another balancer. Refused replacements are now kept too.
A nonce that is only pending counts as well, since a balancer may send the lookup to another node than the account.
Before the expiry there is no doubt if later nonces show another copy of the key. A restored key that was refused at an empty ledger had been held up.

**Still open.** Another order takes that nonce before the node has heard of the refused payment, and loses to it. The first order is then retried while the node does not know that payment: within those seconds, or over an hour after its expiry.
Demanding proof that the other order won would cure it. But a user who is refused, pays something else, and retries on the next day would then always be sent to ask the payee.

**Cost.** A lookup at each such retry. An order that was truly refused is in doubt if another copy of the key then spends that nonce. The book has a new member, `refused`, as has the example's file. The command line's has a new line, `was-sent`.

**Test.** `TestARefusalFromAProxysSecondNode`, `test_a_refused_bump_that_is_confirmed…` and `test_the_example_wallet_finds…`. The model has this fault too.

# Lying gateways mislead a light wallet

**Found by.** [The design of light wallets](../light-wallets.md), which named it as its price.

**How it showed.** Two liars can have a payment called out, confirmed or cancelled. The own gateway alone can give a wrong balance, or hide a payment.

**Cause.** Blocks carry no proof that a wallet could check. So it can only ask more gateways, and each learns something.

**Fix.** None. Two rules were tried in the lab's count of what spies name, and not in the wallets. This is one seed, 701, of `scenarios/light-wallets.toml` with 1,400 nodes, where each wallet pays once.

| rule | named |
| --- | --- |
| Today's | 10.4% |
| The stand-in is also asked for the balance and the income | 20.1% |
| Three others are asked about each payment, under its prefix | 10.7% |

The second breaks the fifth promise. The third is cheap for keys that pay once, and would take four liars in place of two. But two or three checks [give a lasting key away](../gateway.md#in-the-simulator).
By arithmetic, one of four gateways is a spy for 34% of wallets, against 19% for one of two. It would also treble the lists that a wallet downloads. So neither was kept.
No rule helps if all who are asked lie, since they can give just the answers of a chain on which the lie is true.

**Cost.** None.

**Test.** `test_two_gateways_that_lie…` and `test_one_gateway_that_lies…` are expected to fail.

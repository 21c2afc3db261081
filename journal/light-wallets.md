# A light wallet believes no refusal

## The problem

The wallet was written for its user's own node, and believed it. A final refusal freed the payment's nonce, a `402` got a higher fee signed, and `--give-up` worked as soon as the node called the nonce spent.
A gateway is a stranger, and can keep whatever it refuses. So each of those rules lets it have an order paid twice, or overpaid.

## What we chose

One rule carries the safety: an order is signed with one nonce only, and nothing but the wallet's own clock ends a payment. It needs no honest gateway.
Paying, bumping and cancelling are written against a `WalletBackend`, which is a node or gateways. Gateways just never give a final refusal.

That has a price. A payment that honest gateways refuse holds its nonce for 25 minutes, and every later payment waits behind it. So the wallet checks the balance and the least fee itself, before it signs.

One lie gets round that rule by way of the user. A gateway overstates the nonce, so the payment is in every pool and no block can take it. The user hears that it never came, and orders it again.
The gateway now gives the true nonce, and the chain confirms both. So an order is repeated only once two gateways call the first confirmed, or with `--again`.

## What lost

These were reasoned out before they were built. The shares are sums for a tenth of the gateways spying, and are not measured.

| design | why it lost |
| --- | --- |
| The stand-in is also the checker | A spy there says "not out", and is handed the payment: 19% named. |
| One checker, whose "no" gets a resend | A spy there has the payment shown to every carrier. A second checker is now asked first. |
| Check again exactly 3 s after paying | That dates the payment, which leaves a few candidates of 150. All times now count from one random delay. |
| A prefix that matches 100 ids of the whole pool | The checker knows that the payment is seconds old. At 400 a second, such a prefix matches under one other id that is so new. |
| A longer prefix at the checker, for an older payment | With the earlier check, that names it. The stand-in is asked instead. |
| Compare fees with the checker | That dates the payment too. The stand-in is asked, and only when the fee is above the chain's least. |
| Compare the nonce at two gateways | It tells two of them the key, and safety does not need it. |
| Store the gateways' order in the clients | A hash of the secret and the address needs no storage, and outlasts a restore. The command line does store it, since a seed's list changes. |

## Traffic

The aim is under 100 MB a month, which is 38 bytes a second. An empty poll takes about 1 KB, so a wallet can't ask often. The gateway holds each poll for 55 s instead.
These are MB a month, from one run each of [the benchmark](../bench/light_wallet_traffic.py), with ten payments a day each way.

| wallet | at first | change | then |
| --- | --- | --- | --- |
| command line | 92.5 | It keeps the poll's connection | 70.6 |
| web page | 97.3 | nginx compresses the lists | 74.3 |
| TypeScript | 89.2 | the same | 77.9 |
| Python | 87.7 | None, since it asks for no compression | 86.4 |

The second runs shared a badly overloaded machine, and the network refused 10 to 55 of its 152,000 payments in each. The first runs had no refusal.

## The checks

[The same cases](../tests/process/test_lying_gateways.py) run against all three wallets. They count an order as paid once for each nonce that any gateway saw it signed with.
We took nine guards out of the Python wallet, one at a time. Eight were noticed. Giving up a live payment was not, since the guard against repeats stopped it too. That case now passes `again`, and notices.

The clients' first draft forgot a cancellation at any final refusal, even one of a later question about its state. A gateway could have had a third spend signed. That has a case too.
And all three at first let the gateways that took a payment overrule the checkers, even if only one had. A checker's "no" now counts as a vote.

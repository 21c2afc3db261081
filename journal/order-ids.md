# Ids for orders, and one set of rules for three wallets

## The problem

An outside check at `a106f72f` had nine ways to make a wallet pay twice, and six to make it report an order that was never paid. Most took only a lost answer, a crash or a second tab.
Two rounds of fixes gave orders optional ids, and gave three wallets one set of rules. [Nine wrong answers were left](wrong-answers.md), three of them losses, and each fix had added a rule. They came from three guesses:

- **Is this call a retry?** Without an id, a retry and a new equal order are the same call on the same files. [No note of who was told can be atomic with the telling](bugs/killed-as-pay-returned.md).
- **Is a refusal the end?** A proxy may have given the payment to another node first.
- **Will this confirmation last?** The node kept a file of undone payments for wallets that asked late. A node that had never seen the dropped block could not know.

## The rules

[The guide](../docs/shops-and-wallets/orders.md) has them as users see them.

1. Every order has its caller's id.
2. Whatever was signed may be confirmed, until a final block gives its nonce to another. Only that proof, or its owner, gives an order a second nonce.
3. Nothing is sent before it is on disk where the next run will read it, under one lock.
4. One gate comes before every signature: the network, the clock, the fee, the funds, and a live payment for each earlier nonce.
5. A nonce has one saved winner, which is final. The user's own node proves it. The word of gateways, of the payee or of an older release stands only until a ledger shows otherwise.

The first rule alone ends W7, and deleted `again`, the matching by terms and both handovers. The second ends W8 to W10, and the fifth W12. Together they deleted the refused payments' second list, the node's file of undone payments, and four kinds of outcome.

## What was weighed

These were settled by argument and by the tests. The losers were built only where the table says so.

| question | chosen | the other way |
| --- | --- | --- |
| A refusal that names the node's `run` | It ends nothing. So the gate checks all that it can first, and the status gained `minute` for that. | It was built: a refusal freed the nonce, and a second list remembered it in case it had travelled. That took four more rules, and W8 outlived them. |
| A fee that is overtaken between the quote and the post | The wallet bumps, which doubles the fee at least. | Signing afresh at the new least fee is cheaper, but trusts the refusal. |
| When a lost nonce lets an order be signed anew | The own node shows a final winner that is in the book under another order, or whose payee or amount differs. | The first version took `replaced` and `final` for enough. A wallet that is restored from before a bump would then pay twice, once the node had forgotten the bump's bytes. |
| `cancel` | It returns at the confirmation, and says whether that is `final`. Until then `pay` calls the order in doubt. | Waiting for finality would time out on any chain whose finality takes over two minutes. |
| Confirmations that older releases saved | They stand as a word, and are never called `final`. | Dropping them would put every old order in doubt. |
| An unfinished order with no id | A new order with equal terms is refused until it is finished. | Letting the new id adopt it is the old guess again. |
| Which earlier orders a new one asks about | It bisects for the first that is not final, and walks back from there. | Walking from the newest costs a lookup for each payment that awaits finality, in every call. |
| How a gateway knows `final` | It keeps the height of each listed entry, in 8 bytes. | The ledger's own answer reads the disk, up to 1,000 times for a stranger's request. |
| A book's check | One hash of all that it says, whatever the layout. It also spares checking signatures at each call. | A check on each id misses a deleted entry. |
| A ledger that is not `watching` | It may extend the highest nonce. | Refusing it would stop a node without peers from taking payments, which it promises to keep. |

The price is more orders in doubt. A payment that a node truly refuses holds its nonce for up to 25 minutes, unless it is cancelled. On an open ledger, an order whose nonce another copy of the key holds no longer moves to the next one.

## What no wallet can cure

A light wallet sees only gateways' answers. Take any chain on which their lie is true: honest gateways there give the same bytes. So no rule can tell the two apart, and W14 and W15 have no cure without signatures.
The interface therefore says whose word it is. No nonce is freed on it.

Nor can a wallet know that another copy of its key has spent a nonce in a block that its node lacks. The node acknowledges the payment, and the wallet calls it on its way. The model leaves that one story out: it makes a ledger stale only while all spends are the wallet's own.

## The model

[wallet_cases.py](../tests/process/wallet_cases.py) plays one seeded story on each wallet, before a model node or three or six model gateways.
It has lost requests and answers, kills at each sync, two callers, bumps, cancellations, expiry, forks of any blocks that are not final, lost pools, rivals, stale ledgers, wrong clocks, cut lists, a proxy whose second node refuses, and a gateway that is down, busy or lying.
Its judge has no excuse. Its liar never lies about an account. TypeScript's two callers take turns, since its storage is for one process. Tabs have [their own tests](../tests/process/test_web_wallet.py).

| code | seeds | cases that failed |
| --- | --- | --- |
| `a106f72f` | The even ones from 0 to 28, with no ids | 28 of 45: 25 false successes, and 3 orders signed with two nonces |
| `96436352`, with a proxy that repeats requests | 83000 to 83333, Python alone | 7 of 334: 4 orders signed with two nonces, and 3 false successes |
| These rules | 200000 to 201999, which were fresh | 0 of 6,000: 2,000 for each wallet |
| With restored files, and their cures | 720000 to 721999, which were fresh | 0 of 6,000: 2,000 for each wallet |
| Python, with W7 planted: a finished order is forgotten | 0 to 19 | 19 of 20 |
| Python, with W8 planted: a refusal erases the payment | The 48 below 120 that pay at a node | 2 of 48. That proxy's fault was then made twice as common. |

Both planted bugs stay in [the quick test](../tests/process/test_wallet_cases.py). A case took 10 s of CPU in TypeScript, nearly all of it in starting Node.js for each call. It takes 2.3 s now that a process lasts until it is killed.

## The three leads of W40

| lead | what the trace found |
| --- | --- |
| A replaced payment was `seen` after the chain returned to a branch over 70 minutes old | A node takes such a branch as a snapshot. If that lists the rival, the payment is `replaced`. If not, the payment itself may have spent the nonce, so it stays `seen`, and is not pledged. A test shows both. The wallet goes by the account, and reports no success. The old run's program is gone, so it was not replayed. |
| `lookup` missed three payments | All were in one soak whose clocks leapt. A pool hid what a fast clock called expired, and `lookup` listed that as missing. Such a miss was reproduced and mended later. That these three were of its kind is only likely, since the soak's record is gone. |
| Damage made a guest's payment the gateway's own | It was real, and a test shows it. It takes the loss of the payment's record, and damage on both sides of its entry in the pool. The payment then left by the node's own first hops, where the guest could trace them. A gateway now sends all that it rescues as guests' payments. |

## A restored file took a third nonce

A recorder found a wrong guess in the rule for a second nonce. An order lost its nonce to a copy of the wallet, was signed again, and was confirmed. A backup from before the second try then had the same proof, and paid the order again.
The proof showed that the first try was dead, but not that there had been no second. So a wallet now also demands that it knows each later nonce that is in use. Otherwise the order is in doubt, and its owner asks the payee.

That rule first asked only whether the file had some payment with each later nonce. But the second try may have taken the nonce of another order's expired payment, which the backup has. So the file must have the very payment that holds the nonce.

## A restored file could not finish an order

A backup from before a bump lacks the bump. Once that was confirmed, the node called the file's payment `replaced`, and the wallet refused both ids as the payee's word. Only giving up was left, which pays twice.

| way | verdict |
| --- | --- |
| Adopt a confirmed rival that has equal terms | It is the old guess of matching by terms: a copy may have paid an equal order. |
| Take the payment's bytes from the node or the payee, and put them in the file | It needs no new record. But nodes forget the bytes long before most restores, gateways don't give them by id, and a payee may have kept only the id. |
| Save the payee's id with the order | Chosen. It is checked against the node at every call, and is never called `final`. |

The model now backs a file up, bumps or retries, lets a final block confirm the new payment, and restores the file. The payee's id must then finish the order.
That found one more loss, with seed 711151. The wallets saved that a payment had lost its nonce, and then saved the second try. A backup from between the two signed a third without any proof. Both are now one save.
A backup also lacks what its owner has given up since. If that order was then paid with a lower nonce, the restored file finds its own nonce unspent, and pays again. That shows before the model's node: pay two orders, let both expire, back up, give the second up and pay it, make a block, restore, and pay it again.
Once nodes have forgotten the first order's payment, the file and every answer are the same as if that had been confirmed. Two rules could end that one story:

| rule | why not |
| --- | --- |
| Doubt any expired order that has an earlier nonce whose winner the file lacks | A light wallet sees few payments final, so nearly every expired order would need a call to its payee. |
| Never give an order a lower nonce | Giving up would no longer let it be paid, until its owner had paid or cancelled other orders. |

Neither would make a restore safe. An order that was first made after the backup is paid again too: its id never left the file, so the wallet sees what it would see if a copy had paid something else.
`96436352` already said so in its guide. We left the story with that limit, and the guide now names the orders that it covers.

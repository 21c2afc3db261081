# A refusal from a load balancer's second node had an id paid twice

**Found by.** An outside check of the clients at `54622ff0`. Checks of the first fixes found it again, and so did the wallets' model, in 11 of 1,002 cases at `c2bbd8f7`.

**How it showed.** nginx repeated a payment whose answer was lost. The first node had taken it, and the second said `unfunded`. The wallet said that nothing was paid. The same call then signed the next nonce, in all three wallets and the example.

**Cause.** A wallet took one node's refusal for the word of all that had seen the bytes.

**Fix.** Bytes that have left the wallet are out, unless the only node that could take them has refused them.
Each start of a node has a random name, its `run`, which an account's answer and a refusal give. The wallet names it in the submission, and any other node says `400` without taking the payment.
The wallet then sends the bytes again without the name. Any refusal of those counts as no answer, so the order keeps its nonce, and a bump stays the order's bump.
It is a query parameter because older nodes refuse those that they don't know, and would ignore a header.

| what else was tried or weighed | why not |
| --- | --- |
| Keeping a refused payment, and asking about it at the retry. That was the first fix. | The nonce was free meanwhile. If another order took it and lost, and nodes had forgotten the payment, it was paid again. |
| Signing another nonce only once a block shows that another order has won | A user who is refused, pays something else, and retries on the next day would always be sent to ask the payee. A fork could still confirm both. |
| Believing no refusal, as through gateways | After each `first-hop-away` or `fee-too-low`, the next order would first send the refused one. |

The first fix stays, since files of `96436352` have such refusals. Two holes in it are closed: examples/wallet.py paid the same `--order` again with other terms, and `--was-paid` did not know a refused bump.

**Cost.** One more request for each payment that meets another node than its account did, or a restarted one. If that payment is then refused, it holds its nonce until it expires or is cancelled. So does each that an older node refuses.
So no wallet signs what it knows will be refused. The first form of this fix left a low `--fee`, and the example's balance, to the node. A check of it showed that one mistyped number then stopped a wallet for 25 minutes.
A client that submits before it has asked for an account asks for one first. If it gets none it submits all the same, and believes no refusal.

**Test.** `test_an_order_that_a_proxys_second_node_refuses…`, `test_only_the_run_that_a_submission_names…`, `TestARefusedBumpThatIsConfirmed…`, `test_a_mistyped_number_holds_up…`, `test_only_the_named_nodes_refusal…` and `test_the_example_wallet_finds…`. The model has a proxy that repeats, and one whose nodes take turns.

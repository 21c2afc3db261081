# A check of the cures in the wallets and example shops

It ran real nodes, four wallets, both example shops, the processor and nginx, from `bc790e6a` to `93de8043`, and compared them with `54622ff0`.

## Finds

| find | caused by a cure | when last run |
| --- | --- | --- |
| After a balancer's refusal, a retry signed a second nonce while the first payment was pending. | no | open |
| So it did once that was confirmed, at a node that did not know it. | no | cured by `c2bbd8f7` |
| The example wallet paid such an order again, given another amount. | no | open |
| The processor shipped a replaced sale after its node was restored. | yes | cured by `1af49381`, unless a lost branch grows without `catching_up` |
| A refused bump won, and its order was called unpaid. | no | cured by `c2bbd8f7`, but the payee's word for it is refused |
| An old ledger's `confirmed` overruled `replaced`. | no | cured by `c2bbd8f7` |
| Both shops shipped for an order's old price. | no | cured by `1af49381`, but for shop.mjs with older books |
| Under `--ledger open`, shops ship on a restarted node's word. | no | open |
| A token from a pipe ended the examples. | yes | cured by `1af49381` |
| `cancel` failed at a current ledger with no peer. | yes | cured by `c2bbd8f7` |
| A kill just after a fork left a confirmed payment `undone`. | yes | open |

## What held

`undone` was right in a sample of 1,500, after a fork of 60,000 ids and a restart. Shops waited for a restarted node's chain. No test's assertion was loosened.

## Leads

Python loses the code of a refused list of ids. A named pipe as a token file may block after a `401`. Node.js's state folder, thin lines and swallowing gateways were not run.

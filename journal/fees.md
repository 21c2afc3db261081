# Suggesting a fee, and replacing a payment

## The problem

With 20,000 payments waiting at 50 a byte, `min_fee` said 1, since it follows only how full the pool is. Every wallet paid that, and a higher fee then got `409` until the first payment expired.

## The estimate

It was tuned on the five spikes of [a simple auction](../tests/chain/fee_estimator_test.cpp). These are the shares that got into three blocks of 200 payments. The first four rows have the first rule for a slow chain, below.

| what must fit into two blocks | 3 times the room | 1.2 times | 30% follow | fees rise 15% a block | all pay 50 |
| --- | --- | --- | --- | --- | --- |
| What waits, in 3/4 of the room | 9% | 34% | 23% | 7% | 97% |
| That and the better bids to come, in all of it | 96% | 94% | 71% | 40% | 99% |
| The same, in 3/4 | 96% | 97% | 95% | 95% | 99% |
| The same, in 2/3 | 97% | 97% | 98% | 99% | 99% |
| The same, with today's rule for a slow chain | 97% | 94% | 98% | 99% | 99% |

So a fee's depth in the pool, which is what a histogram shows, is nearly useless in a spike. The margin of a third raised the highest suggestion by 23 to 50%.

### A slow chain looks like a full one

On a chain that takes everything, but only after a few blocks, wallets that all followed the suggestion outbid each other without end.
These are the highest suggestions in 2,000 blocks that were 70% full, where 1 would have done.

| rule | 1 block late | 3 | 15 |
| --- | --- | --- | --- |
| None | 10^13 | 10^15 | 10^15 |
| Suggest just under a block's median while it passes over better bids | 10^10 | 14 | 21 |
| A block is full only if it left cheaper bids, and passed over no better ones. Otherwise only demand above the room counts. | under 8 | 9 | 31 |

The last was kept. It still overpays for moments on a very slow chain.

### What it counts

Only what a block could take, and each payment at no more than its payer's earlier ones. Otherwise a payer with a missing nonce could raise everybody's fee for nothing.

## One replacement

- A node counts every spend that it knows of. A kill just after `202` could have lost the first payment from the unsynced pool and kept its replacement, so a replacement waits for that sync.
- A node can't know what was sent elsewhere, so the wallet's file is what enforces the rule. Its line has a new first word. An older program would have read a second `used-nonce` as a reuse of the nonce, and now refuses the file.
- The check of funds used to ignore a payer's other payments in flight when one of them was a rival. That would have let a bump overspend.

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
| The same, with the last rule for a slow chain | 97% | 94% | 98% | 99% | 99% |

So a fee's depth in the pool, which is what a histogram shows, is nearly useless in a spike. The margin of a third raised the highest suggestion by 23 to 50%.

### On real nodes

[The benchmark](../bench/fee_spike.py) draws other shapes, and three of the first nine missed: 83% in waves, and 89% both in a bidding war and with blocks at random times.

| change | result |
| --- | --- |
| Remember the largest recent rush, less a tenth with each block; and 60% of the room for 2/3 | Waves 99%, random blocks 97%, on another seed. Its bidding war got 67%. The two were not tried apart here. |
| Forget that rush at a block that is not full | Without this, a slow chain's fee ran away again, to millions. |
| Round bids up, so that 10.1 counts as better than 10 | That bidding war 86% |
| Raise the suggestion by the recent rise of the bids below it | That bidding war 99%, for 29% more in fees |

Two fresh seeds of all 13 shapes then gave 92% at worst. The weakest are sudden steps, which nothing foretells. Sawtooth, two crowds and barely full led to no change.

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

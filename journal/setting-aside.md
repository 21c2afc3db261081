# Pools that one moving balance can't fill

## The problem

A payer promises its whole balance in fees, and then moves the coins to a new account in the next block. What it had promised could never be confirmed, but it
stayed in every pool until it expired. That filled 512 MiB [for 23,000 coins in fees](attack.md#what-it-costs-to-fill-a-pool).

## What is set aside

When a block names an account, the node applies [the admission rule](covered.md) to that payer's entries again, lowest nonce first. What fails for want of coins
gets the fate `kDeferred`. Pools already treat a settled entry as we need: it takes no room, catch-up leaves it out, and it can't be delivered twice. The fate is
not kept on disk, since a start reviews every payer anyway.

| option | why not |
| --- | --- |
| Set aside exactly what the balance can't pay | It breaks the promise of no silent rival. One node takes two dear spends of a nonce after the block, and declines the real rivals as third spends. Its neighbours have set the same two aside, so their payments stay covered. A test fails with this rule. |
| Delete the body and keep the id | It would bound the disk by the pool's size. But the log's segments are never rewritten, and a payment that came back would need a place in the stream without a second delivery. Not built. |
| **Set aside what admission would refuse, and keep it in the log** | Chosen. |

So a payer's open entries always take under 15 bytes for each coin that it owns. An attacker with one coin for every hundred bytes holds under 15% of the pool,
and the least fee starts to rise only at half.

## The bound

An entry stays in the log until it expires, at most 70 minutes after it came. Each costs its size and 20 bytes on disk, about 44 bytes in the pool's index, and 32
in `AccountPolicy`. At 2,500 payments of 1,024 bytes a second, that is 10.5 million entries, 11 GB of disk and 0.8 GB of memory. These are calculated, not measured.
The bound follows the attacker's rate, not the pool's size, as it does for settled entries.

## Through a wallet

The same attacker can use honest nodes' wallets. About half of what they acknowledge is still in its stem when the block comes. The node must keep those
payments, and they used to count as room that was about to be taken.

They now wait on the outbox's shelf, with no timer, and count for nothing. The first plan bounded the shelf by refusing wallets once it held 262,144, and slowed
busy payers before that. In 300 simulated seconds, 707,000 payments were acknowledged and only 388,000 delivered. Half an hour would have come close to that
limit on eight nodes, and passed it on fewer. So beyond 16,384, such a payment goes into the pool's log, already set aside, and no peer is told. The price is that
it has no stem if it comes back.

## Measured

pool-filler.toml in the simulator, seed 1, with pools of 512 MiB.

| attack, at 2,500 a second for 30 minutes | honest payments refused | seconds to all nodes, p99 | spam in one log | most open at once |
| --- | --- | --- | --- | --- |
| 1,024 bytes each, from its own node | 0 of 17,853 | 2.17 | 4.1 million | 5.1 MiB |
| 163 bytes each, through honest wallets | 0 of 17,853 | 1.88 | 2.5 million | 0.5 MiB |

The second is `--set spam.through=wallets --set spam.size=[163,163]`. This attacker does not use the worst order, which
`MovedBalance.FillsNoPoolAndRaisesNoFee` does.

The attacker's 2,500 a second is well under the 6,000 at which nodes slow their wallets.

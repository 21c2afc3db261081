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
| Delete the body and keep the id | It would bound the disk by the pool's size. But a payment that came back would need a place in the stream without a second delivery. Entries are now dropped only [beyond a bound](#the-bound). |
| **Set aside what admission would refuse, and keep it in the log** | Chosen. |

So a payer's open entries always take under 15 bytes for each coin that it owns. An attacker with one coin for every hundred bytes holds under 15% of the pool,
and the least fee starts to rise only at half.

## The bound

At first an entry stayed in the log until it expired, at most 70 minutes after it came. At 2,500 payments of 1,024 bytes a second, that is 10.5 million entries
and 11 GB of disk, whatever the pool's size. Those figures are calculated. Three ways to bound it were weighed on paper, and the last was built.

| option | why not |
| --- | --- |
| Admit nothing while too much is set aside | Nobody knows beforehand what a block will set aside. So honest payments would be refused, and the attack would work again. |
| Drop the body and keep each id | It still grows with the attacker's rate: 210 MB in the case above. And ids alone don't say which nonces are in doubt after a restart. |
| **Drop the entries, and keep each payer's range of nonces and latest expiry** | Chosen. |

Beyond twice the pool's size, the store rewrites the log file that has most set-aside bytes, without them. The range goes into the same file, so a crash can't part the two.
Until it expires, the pool refuses whatever falls within it, which keeps a payment from being delivered twice. It also puts those nonces in doubt, which keeps any other spend of them from being covered.
An attacker needs a confirmed payment for each new account, so the notes grow no faster than the ledger does.

The price falls on a payer whose entries were dropped. They can't come back at this node. At first a different spend within the range was refused too, and [that could rob a shop](watching.md#a-second-round-of-attacks).
So the node also keeps the dropped ids, [now on disk too](bugs/dropped-ids-forgotten.md). Beyond their limit it has only the range, and if the chain confirms a spend within it, shops used to get a gap. [Now they get the sale](bugs/dropped-sale-was-a-gap.md).

A node keeps what it acknowledged, because the promise says so. So its own wallets could still fill its disk, and memory followed the attacker's rate. [Both were mended later](bugs/memory-follows-an-attackers-rate.md).
The simulator has no disk to bound, and drops nothing.

In `test_set_aside_payments_take_a_bounded_disk_and_dropping_them_covers_nothing`, 1.6 MiB is set aside beside a pool of 0.25 MiB, and the log ends under 0.75 MiB.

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

The attacker's 2,500 a second is well under the rate at which nodes slow their wallets, which was then 6,000 and is now 3,600.

# A payer earns its cap

## The problem

At 30,000 payments a second the busiest of a million payers makes 390 a second, and fills 512 KiB in 4.4 s. A payment is unsettled for about as long, so [0.1% were refused](engine-at-size.md#the-refusals-at-30000-a-second), all of that payer's.

The cap does not keep a rich attacker from filling a pool, since keys are free. It bounds what one key costs: a spend that comes out of order moves all the higher ones, and each block has them all reviewed.
Every node must have the same cap for a payer, or [a rival could stay silent](covered.md). So it can follow only from the account.

## The options

| option | for | against |
| --- | --- | --- |
| Quicker steps alone | No change of the rule | It only moves the rate at which this comes back. |
| A larger cap for all | One number | Each fresh key could cost that much more. |
| A cap that follows the balance | A new payer has it at once | The same coins can move from key to key, and it shrinks as an honest payer spends. |
| A cap that follows the payer's recent rate | It fits best | Nodes have different blocks, and a snapshot may have none, so they would disagree. |
| **A cap that follows the next nonce** | All agree, and each step of it has cost 512 fees | A new payer still starts at 512 KiB. |

Only the last was built. Like TCP's slow start, it grows by more than what is confirmed: 512 payments of 300 bytes earn room for 1,750. It stops at eight times, where a spend out of order moves 1.6 MB.

## What it costs

A payer that has paid for 3,584 payments can make a pool hold 58 MB, where it could 7.2.
Older nodes keep 512 KiB, and take the rest as blocks make room.
The lab's judge holds a node to the larger cap. `capacity`'s stand-in peers still push no more than 512 KiB.

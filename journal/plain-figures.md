# A run's result has figures that nothing excuses

## The problem

A network of nine nodes was offered ten times what its home lines carry. Of 111,538 acknowledged payments, 79,318 took over 10 s, and the judge printed "No promise was broken".
It excuses a line that the payload alone overfills. But the payload is what the relay chose to acknowledge, so the worse the admission, the wider the excuse.

There were three more ways to look fast: refuse a payment, let a lagging node's wallet skip its turn, or let a block deliver what the relay had not.

## The excuse for a slow line

| option | result |
| --- | --- |
| No excuse for any line | Not built. One thin line among healthy ones must not get the whole network refused, so it must be allowed to lag. |
| Count only the payments that a median line carries | Not built. That line is then never idle, which is the very test for "too slow". |
| **A usual line is excused only for what may not be refused** | The same scenario now has 69,530 late of 113,970 (seed 8). Thin lines in a minority, and loads of up to 3,000 a second, are judged as before. |

A line is *usual* if it is no slower than most of its kind. None of the 119 pinned runs changed its verdict by this rule.

## Four figures beside the verdict

[The contract](../docs/interfaces.md#the-result-of-a-run) defines them. These choices were open:

- **The time from the first try** used to leave out whatever was refused for good, and a sender's absence. Now a refusal is infinite. Where no clock ran, as when every node pauses, the last node's arrival counts.
- **`unexcused` counts running time.** Demanding an unbroken 10 s would have let a pause of a third of a second hide any delay.
- **Nothing new is recorded for blocks.** The judge knows when each node was sent each block. An entry that the pool shows no earlier than that is the block's. A dropped block counts only by what the pool shows.
- **The 1% rule is no violation,** but fails the timed commands. Half of the swarm's chains confirm within 10 s on purpose, to race the relay. The chain of `capacity` confirmed at once, and now waits 2 s.

## A wrong guess

We took lines and processors for the only shortages. A pinned run with tiny pools then failed with 2% by blocks, so a pool that fills counts too.

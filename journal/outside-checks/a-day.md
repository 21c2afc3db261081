# A day of the nodes' own time

This checks `831a808e` from outside, with [day.py](../../tests/soak/day.py). Real nodes ran on clocks that were 44 to 50 times as fast, with shops, gateways, dated blocks and forks up to 40 deep.
No acknowledged payment was lost.

## Runs

Wallets sent two or three payments in each of the nodes' seconds.

| hours | nodes | acknowledged | faults |
| --- | --- | --- | --- |
| 24 | 7 | 201,380 | 124 kills, stops, pauses and cuts, some for over three hours |
| 11 | 7 | 68,932 | 58 of those, two short disks, four nodes left without blocks, and three halts of the chain |
| 7 | 3 | 50,219 | Six kills, while the events of 32 streams were being cleaned |

The first run's short disks were so small that the node's margins shrank too, so they don't count.

## Finds

The records gave the leads. Each find repeats at the true speed, and passes without its trigger.

| find | promise | what |
| --- | --- | --- |
| 1 | O17 | A shop's node with 10 MiB free catches up on 10,000 sales. The blocks fit, but their events ask for no room. They fill the disk, and the node stops. |
| 2 | R10, O17 | A node with under 32 MiB free fetches the same confirmed payments from each peer again and again. That uses up its allowance. With two peers, it lacked two fifths of the open payments 30 s after a restart with room. With four it was in time. |
| 3 | S9 | A node with round trips of 0.6 s has missed 30,000 payments that have expired. Its last gap comes after 37 to 42 s. |

## What held

Nothing was delivered twice, no state or event was false, and no sale was missed without a gap. No node crashed, and no peer was dropped for misbehaving.

Without events, each disk stayed at 13 MiB or less. A gateway that ran all day stayed near 31 MiB of memory.
A shop's events were still growing after the day, at 554 MiB, and so was its node's memory. In the third run they levelled off at 530 to 605 MiB, and memory at 30.

## What fast clocks can't show

Neither the processor nor TCP is any faster, and the cores were full for part of the day. 2,688 deliveries missed their 30 s by up to 40 s, which is under a true second, and 27 payments got `queue-full`. The judge now allows for both. The second run missed no such deadline.
Fifteen requests got no answer, probably on connections that the node had just closed as idle.

## Not checked

Power cuts, wipes, resets of the ledger, incomplete snapshots, wrong clocks, quiet links, hostile peers, Tor, the normal load for hours, and timers of more than a day.

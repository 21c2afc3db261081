# A check of clusters after boots, beside old and hostile peers

This checks `96436352` from outside, on real nodes with the defaults of `lark`. No acknowledged payment was lost.
Clocks, boots and power cuts were made by a preloaded library.

## Runs

Six clusters of 9 to 25 nodes acknowledged 137,099 payments, at 50 to 500 a second. They had gateways, shops, dated blocks, forks, late blocks and halts. Five had quiet links.
Nodes crashed, lost power, paused, were cut off and wiped. Some had wrong clocks, ran `a106f72f`, or were hostile. Three cores were 60 to 92% busy.

## Finds

Each showed three times of three, and passed without its trigger. The deletion in find 1 showed twice of two. Each needs a node whose time is in doubt.

| find | promise | what |
| --- | --- | --- |
| 1 | S19, S30, M1 | A node goes by its peers' time, but a question to its API sets the policy back to the wall clock. Covers flap, `best` is empty or lists expired payments, and `at_ms` is wrong. In under four minutes, one caller of its gateway can have a shop's saved events deleted. |
| 2 | R24, R13, R6 | Liars move a right clock if the honest peer gives no time, since it is older or has booted too. The node acknowledges an invalid payment and misses valid ones. It keeps the false time after the liars have left. |
| 3 | R13, R19, R6 | After a boot in a halt, one old block bears out a clock that stood still, against all peers. The node acknowledges an expired payment, refuses a valid one for good, and turns away its peers' payments. |
| 4 | R19 | After a restart with a fast clock, a node refuses every payment while no block comes, though all peers agree with the time that it remembers. |
| 5 | N9 | After a boot with a fast clock, `lookup` calls live entries missing. |

## What held

Every honest pool had every open payment at each run's end. Nothing was delivered twice. No `confirmed`, `replaced` or account was false. No cursor had a hole, and no sale was missed without a gap.

- **Evidence.** 664 pairs of rivals met a node that called one of them invalid, through restarts, cuts, wipes and forks. Four of the ten runs had older nodes. No sale was covered once 12 s had passed.
- **Hostile quiet hops.** With 15 pairs of kinds, the slowest payment took 7.9 s.
- **Boots with no block.** With clocks from 900 days slow to 3 days fast, own, guests' and missed payments moved within 2 s.
- **Lookups and repeats just after a start** were right, but for find 5 and for a late `expired` under a slow clock.

## Leads, and what was left out

- Two hops that both claim to hold a payment delayed it for about 8 s, where a launch is due after 6.5. Busy cores were not ruled out.
- A node that booted 25 minutes fast was once `ready` while it lacked 348 payments.
- Evidence does not outlast a restart of the whole network, if no pool holds the rival.
- Each fork ends `watching` for a moment at every node.
- Not checked: thin lines, full pools, 3,000 a second, Tor, privacy, and runs of over 71 minutes.

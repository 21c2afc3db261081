# A check of the core on `lark`

This checks `54622ff0` from outside, on real nodes with the network's defaults. No acknowledged payment was lost.
Clocks and boots were shifted, and stems observed, by preloaded libraries.

## Runs

Four clusters of 9 to 24 nodes acknowledged 93,621 payments, at 60 to 400 a second. They had gateways, shops, dated blocks, forks and snapshots.
Nodes crashed, lost power, paused, were cut off and wiped. Lines had delay and loss, clocks were wrong, and disks ran short. Three cores were 61 to 74% busy.

## Finds

Each repeats, and passes without its trigger. In the first six, both honest first hops are up. No rate of naming was measured.

| find | promise | what |
| --- | --- | --- |
| 1 | B8, R22 | A home machine boots with a clock that stood still, and its chain starts 10 s later. It launches an own payment that is confirmed and expired, at its peers. |
| 2 | B8, R22 | Two bumps lose to blocks that reach their sender 4.5 s late. It blames both hops, and later payments leave by a third node. |
| 3 | B8, R22 | A home node whose clock is 25 s slow returns just after its payment's expiry, and launches it. |
| 4 | B8, R22 | A payment leaves in its last 10 s. Both hops drop it in silence and are blamed, so the next leaves by a third node. |
| 5 | B8, R22 | A public sender's disk is short for about 6 s. It launches a payment that got out seconds before. |
| 6 | B8, R22 | After a restart the chain needs over 25 s. A confirmed payment goes to a third node. The design means this, but the known issues don't list its cost. |
| 7 | A1, N2 | A node's own API refuses a repeat of what its gateway acknowledged. After a fork it says `unfunded`, and the payment still travels. After the expiry it says `bad-expiry`. |

## What held

Every pool had every open payment at each run's end. Nothing was delivered twice. No `confirmed`, `replaced`, account or lookup was false. No cursor had a hole, and no sale was missed without a gap.

In the three runs with quiet links, home nodes sent 5,576 payments while both hops were up. They launched none, and none took a third hop.
Public nodes launched 11 of their 18,729, probably as relays of their own stems.

## Leads, and what was left out

- Around restarts and incomplete snapshots, 106 deliveries of settled payments were late or never came. Not traced.
- With five public nodes, healthy home nodes launched 215 own payments, apparently while peers restarted.
- A home node with a short disk once gave its payment to a peer.
- Not checked: thin lines, spikes, full pools, hostile peers, snapshots in parts, and resets of the ledger.

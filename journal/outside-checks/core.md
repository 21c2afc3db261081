# A check of the core

This checks `1e7d734a` from outside, on real nodes with quiet links. It adds evidence of rivals, hostile public nodes, real delay and loss, resets of the ledger, and snapshots in parts.
No acknowledged payment was lost.

## Runs

Each run had 22 to 24 nodes that found their own peers, and 60 to 100 payments a second. Nodes crashed, lost power and paused, and the chain forked. Three cores were 67 to 73% busy.

| what the run adds | acknowledged | result |
| --- | --- | --- |
| Resets of the ledger, wipes and partitions | 11,220 | only known bugs |
| Three hostile public nodes | 8,381 | only known bugs |
| Lines of up to 120 ms and 4% loss, late blocks, and incomplete snapshots | 13,377 | Three payments took 10.3 s to a node that had just restarted. Not traced. |
| Lines of up to 250 ms and 6% loss, and two hostile nodes | 10,262 | Some payments took over 10 s, but a block had settled each first. One cover outlasted its rival by 11 s, with a count of 0. |

In the last three, nodes with no fault were at times not `watching`. That was not traced.

## Finds

These came from reading the code, and from smaller runs. Each repeats, and passes without its trigger.

| find | promise | what |
| --- | --- | --- |
| 1 | R23, R30 | A stranger sends each of its payments as seven stems. The relay passes each on in a message of its own, overdraws its budget at its next hop, and is banned there. If that was its only peer, its own payments no longer get out. Among 17 nodes the ban was seen in only one run of three. |
| 2 | R6, R10 | 40,000 payers have two spends of a nonce waiting, and a node restarts twice. The lists of doubts overdraw its budget at every peer, and it gets no payment for 45 s. |
| 3 | R16, S25 | A snapshot on a parent of zeros sets every entry aside for a moment, the confirmed ones too. Beyond twice `--pool-mb`, the pool drops them. Open sales come back, but are neither listed nor covered. |
| 4 | R30 | A public node that awaits its snapshot after a reset takes its peers' launches for waste, and hangs up on them. It says `ready` meanwhile. |

## What held

At the end of each run every pool had every open payment. Nothing was delivered twice, no `confirmed` or `replaced` was false, and no sale was missed without a gap.
That includes 17 resets and over 450 parts of snapshots, some with a power cut after them.

A rival that no pool takes, shown to one public node, ended the sale's cover at the others. Beside 60,000 pairs of rivals, honest sales began their counts within 2.4 s.

## Not checked

Wrong clocks, full pools, privacy, Tor, hostile peers above 100 payments a second, and runs long enough for most payments to expire.

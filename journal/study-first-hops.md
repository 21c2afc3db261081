# Study: a first hop that spies don't know

Spies know who dials whom. So they can work back from a launcher to a crowd of possible senders, and [each restart narrows that crowd](bugs/restarts-name-senders.md).
At `185ce3b3` they named 26% of the senders when 300 public nodes restarted in waves, and 42% with 700. A tenth of the nodes are spies throughout.

We tried the cures first in small scripted models, and the best one in the simulator. Neither the models nor the prototype is in this repository.

## Encryption loses again

[An earlier study](readable-first-hop.md) had rejected sealing a payment from its first hop. These models tried more forms of it, on 14,000 nodes and four seeds.
The figures are the percentage of keys named after 100 payments. The model of the present stem gave 24% where the simulator gives 21 to 32%.

| design | no faults | waves of restarts | its weakness |
| --- | --- | --- | --- |
| The present stem | 10.5 | 43 | |
| Sealed only while the usual hop is away | 10.7 | 15 | 53 after 1,000 payments, and 75 for public senders |
| Always sealed, with cover traffic, and opened by a peer of the first hop | 1.4 | 4.9 | 10 and 20, if a spy hop dials only spies |
| The same through two hidden hops | 3.0 | 7.9 | 11 and 22, if spies note when a node's cover begins |
| **Readable, by a lasting hop that is no peer** | 9.9 | 19 | 27 and 81, if spies have logs of all connections |

Each sealed design looked excellent against spies that only listen, and fell back to 10% or worse under one cheap attack. Closing those needs a directory of nodes.
The readable design more than halves the exposure with no cryptography. Visiting that hop for each payment is slow, though: 0.82 s at the median, against 0.62. So the link should stay open.

## Quiet links, in the simulator

A *quiet link* goes to a public node that is not a peer, and carries only the node's own stems. Public senders then need no longer stem or greater patience than home senders.
The prototype added two such links to [the fast design](study-slowest-payment.md#all-the-gains-together). Each figure is one run, unless it is a range.

| | `185ce3b3` | quiet links | if spies are told of them |
| --- | --- | --- | --- |
| black-holes.toml: p50 / p99 / slowest, s | 0.60 / 1.98 / 5.63 | 0.45 / 1.03 / 1.52 | |
| named there | 12.0% | 11.0% | 15% |
| named on combined-spies.toml | 19 to 20% | 14 to 16% | 34 to 36% |
| named in waves, 300 public nodes | 26% | 15 to 17% | 46 to 55% |
| the same with 700 | 42% | 16 to 18% | 67 to 71% |

Every new hop is a spy one time in ten. So what matters in the waves is what a node does when both its hops are away:

| it | named | submissions refused |
| --- | --- | --- |
| takes a third hop | 17 to 24% | none |
| refuses wallets | 15 to 18% | 4 to 9% |
| also holds a payment 3 s for the usual hop | 14 to 19% | 4 to 9%, and p99 is 4 to 5 s |
| refuses until the usual hop has been away for 15 s | 10 to 12% | 15 to 25% |

## What this does not show

The gain rests on spies not learning where a quiet link goes, and the prototype gave them no way to. Its links took no inbound slot, came from no address book, and never left for good.
Nobody attacked a hop to force the stand-in. The estimator `restarts` follows only peers, so it was off, and the figures for waves are a hope more than a result. [They have since been measured with it](hidden-first-hops.md).
Most runs had ten outbound links in all. Nothing ran on real processes.

# A node that returns under a national load

## The problem

[On twenty machines](across-machines.md#what-the-runs-on-four-cores-found), two nodes that had missed 950,000 payments needed 35 and 64 s to catch up. With 20 million accounts they never did.

A returning node gets what is still open from its peers, in about three seconds, and all the rest from its chain. So its steps set the pace.
They also decide whether fresh payments are on time. One that spends money from a recent block is declined until the ledger has that block. So **the ledger must be level within 10 s**, though the backlog has 30.

## The model

Six real nodes ran under `cluster --direct` on one machine, with the chain of `cluster-half-hour` and 1.2 million idle accounts. They took 5,000 payments a second. One public node was down for 90 s, and came back on two cores of its own.
The machine had three times more work than cores. Compilers took up to half of those two cores, in all rows but the last three. Each row is one run, and includes those above it.

| | caught up in, s | lost | late |
| --- | --- | --- | --- |
| `af0fb78d` | 38.7, or never | 162,335 | 992 |
| A block's payment needs no account | 12.9 | 0 | 75 |
| The lab posts 50,000 in a step (no idle accounts) | 16.9 | 0 | 305 |
| The next four changes below (no idle accounts) | 12.5 | 0 | 73 |
| With [all accounts in memory](accounts-in-memory.md), and no compiler on its cores | 7.6 | 0 | 0 |
| The same on one core, and a fresh seed | 11.4 | 0 | 48 |
| `f8e8fbe3` on two cores, and another fresh seed | 5.9 | 0 | 0 |

The larger steps were slower in their one run, when the machine was at its busiest, so they are not shown to gain. The late ones are about 1% of the first seconds' payments. That is the share of fresh funds, but we did not check them one by one.

`capacity wallets --rate 10000 --away 90 --seconds 108 --skew 0.6` has a million accounts, so it never showed the reads. All of it ran on six cores. The table has the seconds until the node had every payment.

| seed | `af0fb78d` | now |
| --- | --- | --- |
| 76101, before its lab wrote steps ahead | 11.7 | 10.6 |
| 76102, the same | not run | 10.4 |
| 76111 | 13.2 | 10.0 |
| 76112 | 12.2 | 10.0 |
| 76113 | 13.3 | 9.1 |

In the last three, each commit ran with its own lab, so part of the gain is the lab's. The node had the newest block after 9.7 to 11.0 s, and fresh payments within 0.6 s. **So the aim of 10 s is only just met, with no margin.**

## What each change gains

Prints timed each phase of a step.

| change | gain |
| --- | --- |
| The policy asked for the payer's account of each payment that only a block had brought. A large ledger read that from the disk, on the deciding thread. The step's own accounts follow at once, so it no longer asks. | Playing 10,000 payments went from 880 ms to 24. |
| Tallies leave out what a block brings while most peers have a later one. Each peer had the whole backlog listed, and looked it up. | With five peers the node sent 69 MB in 25 s, from 89. Each peer is spared 8 bytes and a lookup for each payment. |
| A large step is written while its signatures are checked. A second small commit notes the verdicts, for a start. | The wait for the checks went from 5 µs a payment to 0.3, on two cores. But the write shares those cores: `bench/node_steps.py --away 1` took 9.2 and 10.2 µs on six, against 10.3 to 13.5. It should gain most without AVX-512, which was not run. |
| A step that is not the `newest` does not wait for shops' later events. | At a shop's node, that wait went from 410 ms a step to 34. |
| The lab writes the next step while the node takes the last. | Between two steps of 60,000, from 147 ms to 94. |

## The roofline

These are µs by the clock for each payment, in steps of 60,000. The phases follow each other, since a step needs the last one's `version`.

| phase | idle node, six cores | in the model, two cores |
| --- | --- | --- |
| The socket | about 0.5 | 1.1 |
| JSON, and the search of the pool | 0.9 | 1.7 |
| Building the batch | 2.1 | 7.2, with the next two |
| RocksDB's table in memory | 2.0 | |
| Syncs | 0.5 | |
| Playback | 2.0 | 4.1 |

So a node takes 70,000 to 120,000 a second. That is level in 10 s after about 90 s at 10,000 a second, and not after an absence that includes a minute at 30,000. The latter is by calculation. The clients' feeders were not timed, and write no step ahead.

## Wrong guesses, and what was not built

- **We blamed fetching the oldest first.** A first round covers only open entries, so the node never fetched what old blocks were bringing. Even on one core it did not judge itself slow, once its steps were cheap.
- **"Steps cost 11 µs"** was time by the clock, on four cores. They take about 17 µs of processor with AVX-512, and the fresh payments take as much again meanwhile.
- **Final blocks' payments could skip the pool and the checks,** for about 5 µs in all. But older nodes ask for them, and readers of the pool would miss them. Checking one only when it is served would let a forgery into the pool.
- **The pool could take them later,** from the bodies that the ledger keeps. That keeps every promise but that a step shows by its answer. It is the next thing to try.
- **The pool could set aside fresh funds on its peers' word** while its ledger trails. A stuck chain would then open it to unfunded spam.
- Peers still list the node's open entries while it trails, since it hints that they lack some. That is under a tenth of its deciding thread.

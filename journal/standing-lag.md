# A lag that stands, and links that clog

[A later page](refusing-for-nothing.md) traces what this one left open.

## The problem

With [the slow start](slow-start.md), `uploads-2x` still had up to 6,425 late, and `longer-route` up to 57. We printed each node's lag and intake for every second, and read the timesheets of the slowest payments.

- **Nodes split into two classes.** One that refuses holds the lag near 0.2 s. One whose wallets seem steady puts up with 1 s. On full uploads the lag takes 2 to 3 s to rise, and a leap seems steady by then.
  So ten public nodes never refused, and kept the lag at 0.8 s. Most home nodes fell from 300 payments a second to 30. The slowest payments took ten times that lag, which is a median.
- **Stems and launches filled a socket by themselves,** and answers waited 3 to 7 s behind them. The scheduler never saw it: on a fast line the sockets fill before its window does.
- **On a longer route, a home node's shares followed old round trips.** Two links fell seconds behind with their slices, and four had room. The slow ones were also the two that offered.

## The design

- A lag *stands* once it has been 0.4 s for 0.4 s. Only a rate from before it then counts as steady, and after 2 s none does.
- A node's own lag counts against a leap only from 0.4 s, or if its input waits. New connections alone can cause less.
- At a public node, stems and launches take turns with what is fresh.
- Under strain, a link gets a third of its share if its watermarks are half a second late, and three times as late as the median.

## What was tried

These are single runs on seeds that we tuned on. Other changes to the relay landed between the tables, so compare only within one.

`uploads-2x` at six tenths of its size, on seed 2 unless marked:

| each alone | thousands taken | slowest, s |
| --- | --- | --- |
| Before | 107 | 9.2 |
| **Answers take turns with launches** | 95 | 6.7 |
| No spare launches while a quarter of the subscribers lag | 95 | 7.3 |
| None to a peer that lags, and assured ones avoid a full link | 95 | 7.3 |
| Wider windows for each link (seed 1, from 8.1 s) | 101 | 7.7 |

Turns alone left the full scenario with 844 late on seed 702, from 1,235. The next table has turns, and 10 s of load.

| when wallets cease to be steady | slowest in `uploads-2x`, s | refused in `near` |
| --- | --- | --- |
| As before | 11.6 | 0 and 0 |
| A rate proves itself only with no lag | | 4.5% |
| All, at 0.3 s for 0.7 s | 7.5 | 5.9% |
| All, at 0.5 s for 0.5 s | 7.7 | 0.1 and 5.5% |
| The same, if it climbed there within 2 s | 7.7 | 0 and 0 |
| **Those that leapt, at 0.4 s for 0.4 s** | 7.7 | 0 and 0 |

The last row ran after the stem's timers had changed, which alone gave 9.3 s. We chose it, since it spares steady wallets. But on the fresh seed 9102 the lag rose more slowly, the classes split again, and 106 were late, the slowest at 13.5 s. Cutting all after 2 s gave 8.3 s with 10 s of load, and after 1 s it gave 7.2.

**That costs steady wallets something.** Above the floor they used to be spared any lag under a second, however long it lasted. The unit test of the first rule said that they are never refused at 0.5 s, and now says that they are after 2 s.
Its lag had already been eased from 0.8 s, at which they were refused without either rule, we think because their proved rate fades.

| before and after the 2 s, together with the rule for a node's own lag | refused before | after |
| --- | --- | --- |
| `longer-route`, seeds 812, 9101 and 9201 | 0, 2.6% and 0.34% | 0.54%, 0 and 0 |
| 20 nodes at 10,000 a second, of which a tenth crash for 5 s; one run | 0 | 0 |

The run on 9101 had 1 s in place of the 2. The first form of the rule for a node's own lag ignored waiting input, and put the first refusal of a choked node off beyond its second.

| `longer-route`, slowest in s | seed 812 | seed 813 |
| --- | --- | --- |
| Before | 10.0 | 8.7 |
| A pusher never skips ahead | 9.9 | |
| The line counts as too thin sooner | 10.0 | |
| A clogged link gets half of its share | 5.7 | |
| The same, from 0.3 s | | 8.0 |
| **A third** | 5.6 | 5.5 |

## Results

These are the fresh seeds 9201 to 9203, at `bddd835d`. *Late* is `unexcused.over_10s`.

| overload | thousands taken | late | slowest, s |
| --- | --- | --- | --- |
| `uploads-2x` | 204, 194, 215 | 0 | 7.2, 6.4, 6.7 |
| `uploads-10x` | 104, 102, 117 | 0 | 8.2, 6.9, 8.7 |
| `cpu-2x` | 134, 129, 148 | 0 | 8.7, 8.7, 7.5 |
| `cpu-10x` | 76, 75, 73 | 0 | 6.0, 6.2, 4.8 |
| `near` | all | 0 | 3.3, 2.5, 2.8 |
| `longer-route` | all | **236**, 0, 0 | **11.6**, 9.6, 6.5 |

At `c800241b`, `uploads-2x` took 9.5, 12.1 and 14.9 s on seeds 9201, 9102 and 702, with 0, 464 and 1,235 late. Seed 702 now takes 7.1 s.

**`longer-route` is not cured, and its gain did not hold on fresh seeds.** At `c800241b`, seeds 9201 and 9202 took 8.5 and 8.2 s, and refused none and 1.1%. So it now refuses less there, and is slower. We did not trace that, nor part it from the day's other changes.

On their own seeds, `overload-by-quiet-wallets` has 211 over 10 s, which the judge excuses, and a slowest of 13.4, and `short-of-cpu` has 2,857 late, from 4,678. `national`, `flood`, `home-2x` and the full `stalls` were not run again.

## Spies

On seed 901 of `overload/spies.toml` their precision is 21.1%, within 18.7 to 23.7%, from 22.4%. That run had the watermarks, and only the first rule for a standing lag. **The fifth promise is still broken there.**

The median payment takes 5 s to reach 99%, and a sender waits 3.5 s at most. With 31 payments each, we think that nearly every sender uses its second hop once, and two chances in ten are 19%.
A longer wait would leave a swallowed payment no time. A tighter window can't help much: quiet wallets are assured their rate until the lag is 0.7 s, and the floor is about four fifths of what that network carries. Neither was built.

## Wrong guesses

- **Each link's window held the launches back.** No link was ever held. The sockets were full.
- **Spare launches were the waste.** They took a quarter of a full upload, but without them pushes carried the same bytes.
- **A far home node's links can't carry the load.** They could, once the shares moved.

# One window and one scheduler for the upload

## The problem

Each link wrote to its own socket, so a thin line filled with whatever came first. The relay guessed at that from how long peers took to answer.
That mixes two queues, the route, and the peer's processor and honesty, and [21 rules](study-thin-lines.md) tried to take it apart again.
Sixteen known issues came of it: payments were late on thin uploads, and on fast ones whose routes had only grown longer.

## The design

The shell tells the relay when the far kernel has acknowledged a write. [`SendWindow`](../src/relay/links/send_window.hpp) turns those receipts into a window,
[`Uplink`](../src/relay/links/uplink.hpp) keeps one for the line and one for each link, and [`Scheduler`](../src/relay/links/scheduler.hpp) gives out the room by lanes.

These went: the detector of a short upload, the upload's limit, "swamped", the pace of loans, the pace of lists, the wallets' window, and the rations of second stems and launches.
Of the four states of a stem link, "clogged" is left.

## The options

| question | option | outcome |
| --- | --- | --- |
| the signal | receipts as messages | The study tried it. Peers that send none hide their bytes. |
| | poll every socket every 10 ms | Not built: 12,000 system calls a second with 120 peers, and an event for each write in the simulator. |
| | **the relay names the writes that get a receipt** | Chosen. A free line asks for about eight in each window. |
| what is in flight | the sum over all links | Not built. A far or dead peer holds the window, and the loop's gain grows with its distance. |
| | what the promptest peer's receipt has not cleared | Built first. It is blind to short queues: see below. |
| | **that, with the rate from what has really arrived** | Chosen. |
| distance | equal delays on an idle line | Not built. A route that grows by about the target leaves the line neither idle nor full, for good. |
| | **drain now and then, and time one small write** | Chosen. It idles a full line for about one round trip in twelve. |

## What failed

- **A short queue drops packets, and a small write overtakes them.** On a line of 50 kB/s with 0.1 s of queue, the first version believed in 302 kB/s.
  It failed 25 of the seeds 1001 to 1100 of `swarm --uploads --lines`, where the old rules failed 21. So on a line in doubt every write gets a receipt, and only those bytes count as arrived.
- **A drain was followed by a whole window at once.** On a route of 1 s that was a queue of 1.37 s. The window now reopens at three quarters of the rate.
- **A drain alone is slow to see a longer route.** It takes three round trips, and held payments up for 2.6 s. So a delay that leaps and then stays is believed at once.
- **A full queue can leap and stay too.** With one peer that acknowledged early, a queue of 1 s passed for distance for 20 s, since the window was never in the way. So a drain checks each leap.
- **Equal shares of the stem lane were not enough.** A flooder's stems time out and are launched, which costs twice as much again, and a quiet sender's stem waited until its own timer ran out.
  So quiet senders' stems go with the node's own.
- **A socket that blocks at once shows no late receipt.** Wallets were then refused 4 s too late. So a link that never clears its own stems counts too.

## Results

These are the slowest payments on real TCP, in seconds. "Before" is from the study. "After" has one run for each version as the design changed, the latest last.
Three runs shared four cores of a machine that was overloaded, and the design was tuned on these same tests.

| test | before | after |
| --- | --- | --- |
| `line_turns_very_thin` | late | 5.3, 4.3, 3.7, 0.8 |
| `far_line_turns_thin` | late, and 4.2 | 7.9 with 12 refused, 8.7, 4.0, 3.1 |
| `peers_vary_their_delay` | late | 5.2, 5.9, 7.3 |
| `spell_of_loss` | 4.5 to 17.5 | 4.7, 6.6, 3.4 |
| seven greedy peers | 34 and 39 | 7.6, 6.1, 6.9, 4.9 |
| one greedy peer | 6.0 | 1.6, 1.4 |
| an echo, and a far honest peer | 204 and 87 late | **56, 21 and 99 late** |
| an echo on a thin upload | 3,293 late | **3,282, 2,778 and 3,162 late** |
| `only_peer_moves_away` | 14,597 late | **4,511, 5,753 and 5,915 late** |

Of the seeds 1001 to 1100 of `swarm --uploads --lines`, 12 fail where 21 did. Seven have late payments, and none misses the 30 s deadline, which eight did.
Six have refusals that the judge calls needless. In the one that was traced, the wallet needed 90% of a line that lost 3% of its packets.
Of the fresh seeds 2001 to 2150 of `swarm --uploads`, one fails.

The parts were not measured one by one.

### Ten runs each

These ran `7480ac23`, seven at a time on four cores of an overloaded machine.

| test | under 7 s | slowest payment, s |
| --- | --- | --- |
| `line_turns_very_thin` | 10 | 0.6 to 3.9 |
| `spell_of_loss` | 10 | 3.1 to 4.7 |
| `far_line_turns_thin` | 9 | 2.6 to 7.4 |
| seven greedy peers | 8 | 4.0 to 9.5 |
| `peers_vary_their_delay`, with [a rule that has since gone](full-download.md#wrong-guesses) | 7 | 4.7 to over 10 |
| [an echo, and a far honest peer](bugs/echo-of-a-busy-wallet.md#thin-and-far-lines) | 2 | 6.8 to 10.8 |

Shortly before that commit, `swarm --uploads` failed 3 of the seeds 4001 to 4300: 4135, 4215 and 4238. With `--lines` it failed 14 of the seeds 1001 to 1100.

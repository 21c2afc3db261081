# Restarts name senders

**Found by.** Already known at `3fb37f5`. The review of `3fb37f5` added the restarts in waves.

**How it showed.** When public nodes restart in waves, spies that only listen name 21 to 32% of home senders. They name about half of the busy public senders whose own node restarts.

**Cause.** Each stand-in may be a spy. And spies see who is down, so they can cross that with the nodes near a key's launcher.

## A sender's own restart

**Fix.** A public sender's stem crosses four links, and not three. The nodes near its launcher are then too many to single it out. That costs 0.07 s at the median.

| 1,200 public nodes, three of which restart each second | named | of those that restarted | of the others |
| --- | --- | --- | --- |
| three links | 22.1% | 54.3% | 19.3% |
| **four links** | 19.8% | 39.2% | 18.1% |

**Still open.** With twice the restarts, spies name 23%. That is `own-restarts` among the expected failures. Three fresh seeds gave 22.5, 25.5 and 28.5%.
A fifth link brought those to 19.4, 20.7 and 22.9%. It was not kept, since it made payments late on swarm seed 124328 and in one run of scenario 52758.
No design can close this. A wallet can't pay while its node is down, so a busy key falls silent for just that time. The estimator `uptime` uses nothing else.
In `Teeth.UptimeAloneNamesMostBusySendersWhoseNodesRestartOneByOne` it names over half of the senders, with no spy on any stem.

## Restarts in waves

| tried on rolling-restarts | seed 1 | seed 4 | |
| --- | --- | --- | --- |
| As it is | 20.9% | 31.4% | |
| Go back to the usual hop as soon as it returns | 20.3% | 31.3% | `restarts` was taught that rule. The gain is within the noise. |
| Stand-ins and detours take four hops more, not two | 21.1% | | |
| Wait 3.5 s for the usual hop, before a new stand-in | 20.0% | 28.2% | The p99 rose from 1.2 to 4.4 s, which leaves no time for a second fault. |
| Three links from home, not two | 18.8% | | Swarm seed 7203419 was then late, so it was not kept. That seems to be an older bug in catching up, which the longer stem only meets by chance. |
| Four links from home | 18.9% | | |

Three links first seemed to give 16.8%. But routes then changed so often that `restarts` took them for random walks, and did not run. It now does.

Later we counted why senders took a new first hop. In over 95 cases of 100, every hop that they had used before was down. So a better order among those hops gains next to nothing.

| tried on fresh seeds | 201 | 202 | 203 | p99 on 201 |
| --- | --- | --- | --- | --- |
| As it is | 28.7% | 32.2% | 29.1% | 1.8 s |
| Prefer any hop that was used before, and wait 3.5 s for one before taking a third | 26.1% | 31.2% | 27.2% | 4.2 s |
| Three links from home | 22.0% | 25.4% | 23.6% | 2.0 s |

The first idea gains too little for its delay. Three links gain most, for 0.08 s at the median, and seed 7203419 now passes with them. They were built in full, and again not kept:

- Of 2,000 seeds of `swarm --uploads`, 83 broke a promise, against 67. A longer stem meets more black holes and thin relays.
- `swarm --shops --seed 9210135` was late. The payment no longer got out before a crash, and then met [a node with no ledger](late-chain.md). That scenario is late on most other dice too, with either length.
- They need two more rules. On a backed-up line, a sender must wait for two tallies once its pool has the payment. And a relay with no room must pass on one copy only, or stems go round loops.

**Still open.** No choice of routes can close this. A payment that is made as its first hop goes down for ten seconds must be shown to another node, and a relay must read what it forwards.
That node is a spy one time in ten, and knows that a home node sends only its own stems. Two such hops make 19%, and three 27%. On seed 4, 21% of the senders gave a payment straight to a spy.

**Test.** `Routes.APublicSendersStemIsTwoHopsLongerThanAHomeNodes`, and `test_spies_name_under_a_fifth_of_the_senders`, which is expected to fail.

# Sources date what they tell

## The problem

A sender that has not heard of its payment must tell a black hole from a queue. Only tallies could, and each source gives one every 2 s.
So the 27 payments that met two black holes [waited about 2 s for them](where-the-time-goes.md#why-the-last-were-last). Short timers with no such check named 26.8% on thin lines.

## The design

A public node puts two bytes on each push and offer: the time up to which it has told that peer all. The receiver compares them with the quickest that the link has carried.
[`Watermarks`](../src/relay/fluff/exchange/watermarks.hpp) has the rules. A sender's timer runs out only when most of its sources have been heard up to that time.

| question | options | choice |
| --- | --- | --- |
| Which time? | That of the batch's timer, as in the prototype, or that of sending | The time of sending, unless the feed is a review behind. The peer sees that anyway, so it shows nothing of stems. |
| What of a silent source? | The prototype took a prompt one for prompt for 5 s more. | That would take a partition for a clear line. It counts for 0.15 s. |
| What if traffic stops? | Bare watermarks always, never, or while the network has been busy | The last. Always would cost an idle home node about 2 kB a second. Never would slow the last payments of a burst. |
| What of a quiet network, and of older peers? | The prototype left them ungated. | A prompt answer from any source counts, which is at most 0.6 s old. |
| Whose word? | The payment's two sources, or most of all | Most, and three at least. One liar among two could hold a sender until it launches. |

On an ordinary day, with 1,400 nodes on seed 44, a home node's overhead on the wire rose from 5.0 to 5.4%, and by 0.2 points without packet headers. That includes the hops that keep talking.

## Silent sources

A source that says nothing for 0.35 s in a busy network, while two others speak, loses its slices. Two such put the node in a hurry.
The prototype waited 0.3 s on every link, and on uneven delays its home overhead rose from 1.3 to 3.1%. Now the wait grows by the most that the link's watermarks have lately been late.

| | without | with |
| --- | --- | --- |
| `power-cut.toml`, p99 to 99% of the nodes, seeds 41 and 42 | 1.29, 1.24 s | **1.06, 1.07 s** |
| the slowest | 2.15, 2.22 s | 2.14, 2.22 s |
| a home node's overhead on the wire | 10.7, 10.6% | 10.7, 10.6% |

On `uneven-delays.toml` with 8 s of load, watermarks and this took the home overhead from 2.4 to 2.1%, and on the wire from 19.6 to 19.8% (seed 1).
With all of the stem's changes too, on seed 43, it went from 2.3 to 2.5%, and **on the wire from 19.9 to 21.2%**. That is over the one point that we had allowed, though not by this rule: without it the figure is the same. Offers and stems grew, so it is probably the packet headers of bare watermarks and of talking hops.

A silent source stays out for 2 s. Otherwise one that fell silent twice a second could keep the shares moving, and no pusher would ever be judged.

## Attacks

Withholders and delaying spies now keep talking, and date everything ahead. Malingerers date behind. Traitors draw either. `forging-spies.toml` has spies, malingerers and black holes together.

| named | `c800241b` | true watermarks | forged |
| --- | --- | --- | --- |
| `forging-spies.toml`, 2,100 nodes and 5 s, seed 41 | 10.7% | 10.8% | 10.9% |
| seed 42 | | 11.7% | 11.6% |
| `spike-on-thin-lines.toml` with delaying spies, seed 45 | 15.0% | 10.1% | 10.9% |

**One attack worked.** A hop counts as stopped once two peers have been heard promptly in its silence. On a line that was filling, two forgers passed for prompt, and the sender gave its payment to the second hop.
Now no source counts as more prompt than most are. `false_watermarks_test.cpp` has that story, and two that failed: both sources of a slice withhold the payment, and two feign a queue before black holes.

What is left:

- Three liars among a node's five sources can hide a queue, or feign one. That may be the 0.8 points on thin lines.
- If a payment is slow anyway, so that its second hop launches it, two sources that withhold it can draw a further hop. An honest hop that says "launched" would be no cure, since a black hole can say that too. This was reasoned, and not measured.
- Delaying spies make a node's pushers lag, and each further hop then waits for tallies. On seed 41 the p99 fell from 3.7 to 2.4 s, but **the slowest rose from 4.5 to 6.6 s**, with true watermarks as with forged ones.
  Since `647a0495` one proof serves all further hops, and it is 4.6 s: 1.2 s for the first hop, 2.4 s for tallies and 0.9 s of fluff.

The study's `swarm --lines --seed 7300040` had 47 needless refusals with the prototype. With the real changes it has none, so there was nothing to trace. `swarm` broke no promise on seeds 7500001 to 7501000, nor with `--lines` on 7600001 to 7600300, before or after.
Nodes of `96436352` and new ones passed 3,000 payments among two public nodes and a home node of each kind, and lost no link.

## Real nodes

Twenty public nodes, of which two were black holes, and thirty home nodes paid once each, and then 200 times a second for 3 s. The machine was busy with other work.

| seconds from the first try, on seeds 11 to 16 | p50 | p99 | slowest |
| --- | --- | --- | --- |
| simulated, mean | 0.341 | 0.66 | 0.94 |
| real, mean | 0.345 | 0.76 | 1.11 |
| real to simulated, seed by seed | 0.98 to 1.03 | 0.87 to 1.50 | 0.91 to 1.43 |

The means are within a fifth, and single seeds are not. A seed fixes the graph, but a real node draws its routes afresh, so other payments meet the black holes.
A later try, on seeds 21 to 26 and three busy cores, had the p50 within 2% and the p99 within 17%. **But the slowest averaged 1.83 s, against 1.03.** Three real runs took 2.2 to 3.0 s, and were not traced.
Other simulated seeds took 3 s for [a cause that is now cured](further-hops.md#the-last-tenth). The real runs were not repeated after that.
With four black holes, on seeds 1 to 3, the slowest took 3.0 to 4.2 s in the simulator and 2.5 to 4.2 s on real nodes.

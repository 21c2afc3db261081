# A payment moves on as soon as its hops are seen to fail

## The problem

[The slowest payments](where-the-time-goes.md) met two black holes, and their senders then waited 2 s for tallies before they dared to launch. In a power cut, a dead hop took 2.8 s to notice.
[A study](study-slowest-payment.md) tried six changes in the simulator, and has what each gains by itself. [Watermarks](watermarks.md) are two of them, and [standing in](standing-in.md) is one. This page has the other three.

## What was built

- **Further hops.** Three peers are asked in turn to launch what two hops have swallowed. A needless launch names the sender, while a needless hop is a chance of one in ten. So this needs less proof.
- **Hops that talk.** A hop answers a stem, and repeats that for 2 s. After 0.4 s of silence it is away.
- **A relay's patience needs a word** from its next hop.

Watermarks show only that nothing queues, and a slice has just two sources. If both withhold a payment, they must not draw a further hop. So that needs the second hop's word that it lacked the payment.
The study's hops spoke in keep-alives, and an earlier one could pass for that word. The answer therefore counts the link's stems. Waiting for it costs the farthest senders 0.2 s.

| a hop that | gains |
| --- | --- |
| answers, and swallows | nothing. The lab's black holes do this. |
| answers no stem | nothing. It stays away until it has. |
| names a wrong count, or lacks the feature | the wait for tallies, as before. Peers then follow, and no launch. |
| says that it holds the payment | the wait until the deadline, and a launch, as before. This is still open. |

## Timers

Each row is seeds 1 to 12 of `black-holes.toml` with 2,100 nodes and no spies. Six seeds together have as many payments as one run at full size. *Exposure* is the mean of 1 − 0.9^k, where a key has been shown to k hops.

| first wait | further hops from, and apart | p99 | slowest of each six seeds | exposure |
| --- | --- | --- | --- | --- |
| 0.36 s | 0.75, 0.15 | 1.01 | 1.40, 1.47 | 10.7% |
| 0.36 s | 0.70, 0.05 | 1.01 | 1.26, 1.45 | 10.9% |
| 0.33 s | 0.65, 0.10 | 0.98 | 1.29, 1.42 | 10.9% |
| 0.30 s | 0.65, 0.10 | 0.95 | 1.25, 1.41 | 11.0% |

The slowest in every row is a sender with round trips of 0.3 s and two black holes. It waits 0.66 s for the first, and 0.3 s for the second's answer. Then come a crossing and 0.33 s of fluff.
Such senders' honest payments need less than their timers allowed: beyond the crossings, 98% are back within 0.30 s, against 0.43 s at middle distances. So their first wait is now up to 0.1 s shorter.
With that, we chose 0.36, 0.70 and 0.10. It is not a row above: the four worst seeds of the first row went from 1.39 to 1.47 s, to 1.29 to 1.41.

Going on towards the floor costs privacy. A first wait of 0.30 s gains 0.06 s, and sends 2% more of the payments to a second hop. The study found 0.1 s to name 17.8%.

## On fresh seeds

| scenario | seeds | p50 / p99 / slowest | named |
| --- | --- | --- | --- |
| `black-holes`, 14,000 nodes, with the first row's timers | 95301 to 95303 | 0.44 / 1.03 / 1.34, 1.39 and 1.42. `96436352` took 3.35 to 3.48. | |
| `power-cut` at 3,000 a second, 2,100 and 4,200 nodes | 32, 95311 | 0.51 / 1.20 / 2.18 on the worse, none refused | |
| `dropping-spies`, 2,100 nodes | 75001 | 0.44 / 1.59 / 4.83 | 12.4% |
| `spike-on-thin-lines` | 75001 | 0.34 / 0.56 / 0.69 | 9.3% |
| `late-blocks-after-a-restart`, where late payments are a known issue | 75001 | 0.51 / 14.1 / 15.8 | 13.6%, precision 17.2% |
| `short-partitions` | 75001 | 0.60 / 6.41 / 7.59 | **24.0%**, and 24.4% at `c800241b` |
| `rolling-restarts`, with the first build | 9103, a hard one | 0.52 / 1.48 / 7.05, 13.2% refused as before | 19.8%, and 19.1% in the study before |

The power cut's times are from the acknowledgement. In each run one wallet's own node lost power before it answered, and that wallet waited for its return.

## The last tenth

On seed 96104 at full size, the seven slowest payments took 1.30 to 1.53 s. Their fluff took 0.33 s from Europe and up to 0.45 s from Oceania, as any payment's does.

| slowest | what it waited for | cure |
| --- | --- | --- |
| 1.53, 1.38 s | A first wait of 0.75 to 0.8 s, most likely from this: one sender in 140 has most of its peers in Asia or Oceania, and takes the whole network for slow. | At home, an extra distance of up to 40 ms needs the word of the nearer peers too. |
| 1.45, 1.42, 1.30 s | Two black holes and a remote sender: 0.6 s, then 0.3 s for the second's answer, a crossing and the fluff. | Remote senders wait up to 70 ms less. The answer is looked for when it is due. |
| 1.32, 1.32 s | Three black holes, and then a peer on another continent. | The nearest further hop goes first, and the others follow 80 ms apart. |

A full run has only 30 payments that meet two black holes. So we ran 5,000 nodes with 25% black holes, and weighted each payment back to 5%. *Slowest* is the median that those weights give for 11,900 payments. It is 0.03 s too high for the first row.

| each adds to the last | seeds | p99 | slowest | needless second hops | exposure |
| --- | --- | --- | --- | --- | --- |
| `af0fb78d` | 1; 1 to 3 | 1.02 | 1.44; 1.41 | 1.7% | 10.95% |
| far corners, 60 ms less for public senders, the look, and far peers last | 1 | 1.01 | 1.41 | 1.8% | 10.95% |
| nearest first, 80 ms apart, and remote senders from 150 ms, by 130 at most | 1 to 3 | 0.99 | 1.35 | 2.7% | 11.07% |
| remote senders from 130 ms, by 190 at most | 1 to 3 | 0.97 | 1.33 | 3.5% | 11.13% |

We took the last row, with 160 ms at most, and without the 60 ms and the far corners at public nodes. The first four changes were not measured apart. **Remote senders pay for it.** By their return times, the farthest 4% of senders now give about a quarter of their first payments to both hops, and not 3%.

At full size, seed 96104 went from 1.53 to 1.39 s, and its p99 from 1.04 to 1.00. Spies named 11.6%, and overhead did not move. That is one seed, and the one that we traced.

- **Further hops from 0.76 s** saved 0.1 points of exposure, but three black holes then take 1.3 s by themselves. It also showed that a payment slept for 250 ms if the second hop's wait ended first. That is mended.
- **The same changes on slow networks** made five pinned runs late, and gain nothing there. A smaller extra distance did that to three. Two of `most-nodes-fail` needed several changes together, and look like chance. So only the 80 ms and the looks apply there.
- **Those two changes at public nodes** made `Teeth.RestartsOfRelays…` fail, which wants one estimator ahead of another. It was ahead by 0.3 points, and any change moves that by two. So this is probably chance, but we left them out.
- **Skipping the second hop's answer** would gain remote senders 0.3 s, but two sources that withhold could then draw a further hop. Not built.
- **The fluff** has [about 45 ms to give](price-of-a-tenth.md), for bytes or for seats that a liar can win. We took none.

A busy wallet had a tail of its own. Once its second hop had proved itself, payments that still lay at the black hole got a proven hop's patience, and took 3 s. They no longer do.

## Timers that went, and that stay

`wait_for_second_hop` and `line_was_clear_since` are gone. `respite` [stays](standing-in.md#wrong-guesses). So does the launch on the tallies' proof, after five hops.

## One stopwatch lost

An own payment's deadline has five corrections: for an excuse, a respite, a freeze, a backlog and earlier outages. Commit `6a29e4ac` replaces them with one stopwatch.
That stands while the node is cut off, lags in watermarks, tallies or blocks, or has been frozen. It stands for 20 s at most while the node has peers.

Six expected failures changed, mostly where a payment's return waits in a queue or for the disk. But 26 other tests of own payments failed, and 16 of about 820 runs of `swarm` broke a promise. The tests show two causes:

- **Peers can stop it.** With two black holes, a sender that lags, or that most peers make seem to lag, has late payments. An excuse needs the hops' word as well, and that is what the stopwatch drops.
- **It runs when it should not.** A sender whose clock is slow, or whose backlog fills its upload, hears perfectly well. It showed its payments to peers.

So each correction stands for another cause, and they stay. This was one attempt, with no tuning.

## The tail of small networks

Networks of under 16 public nodes have no quiet links. Three things were slow there, with no fault at all.

| cause | cure |
| --- | --- |
| A node waited 1.5 s after its start, in case a better hop connected. | It does not wait once it has all the peers that it was told to dial. |
| A public sender's stem went round a loop, and waited for a timer. | A relay launches at once what comes back with two hops fewer. [A second copy](bugs/stem-passed-on-twice.md) is forbidden. |
| A payment spent funds from a block that its hop lacked. A hop declines a public peer's stem in silence, so the sender waited 3.5 s. | It gives the stem again when that hop has the block. |

The first two took thirty real nodes at 400 payments a second from a p99 of 0.32 s to 0.11, and the slowest from 0.58 s to 0.15. That is `small.toml` with 20 home nodes and no latency, on four busy cores.
The third took the slowest of `cluster-steady.toml` from 3.9 s to 2.6, simulated at 6,000 a second. With no fresh funds it is 0.66 s, so the rest is the 2 s that a block takes to spread.

## Wrong guesses

- A stem can leave before the hop's hello has come. Counting only after that made honest hops seem to owe an answer for ever.
- A relay looked for its next hop's word by the link's number. A dead peer's successor got that number, and earned it the full patience.
- A hop that had stopped was acquitted like one that is away. A black hole could then keep its place by falling silent after each stem.
- A stand-in's whole wait could use up the time of the hop that was to follow it. Seed 3690 of `swarm` was 0.1 s late by that, and now has 2.3 s to spare.
- Both of the last two cures at first applied in large networks too. There a second copy named a public sender, and a feigned loop showed who held a stem.
- The study's seed 7300040 of `swarm --lines` breaks no promise, with or without these changes. So its needless refusals were not traced.

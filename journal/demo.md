# Judging a run that has no script and no end

The judge takes a plan that was fixed before the run, and a record that is complete. On the live page a user makes the payments and
the faults, wants the verdicts now, and may leave it open for hours.

| way | why not |
| --- | --- |
| Count arrivals in the page, or in a small live checker | A second judge, which would have to learn every excuse of the first: who is connected, whose clock is suspended, what a returning node owes. |
| Plan a day of payments, with spare places for clicks | The first demo planned a day. Every pool's history grew with every payment, and neither the rate nor the faults could change. |
| Judge only the last minute | A node that returns after ten minutes owes all ten. What it failed to fetch would go unseen. |
| **Keep a logbook, and write stretches of it out as a plan and a record** | Chosen. The judge is used as it is. |

No promise outlasts a payment, and the lab's live 20 minutes. So the logbook holds 21, all of which are judged again twice a second,
or less often if that would take over a tenth of a core. What is older is judged once more, added to the counts, and forgotten. A
test holds this against a logbook that forgets nothing, over six hours of random faults and losses.

A payment on its way is infinitely slow to the judge, and its bytes are not yet matched by deliveries. So a stretch ends at the last
whole second before the oldest payment that is still spreading, for both the payments and the bytes.

## Showing what the stem is for

The first demo showed speed and faults, and a visitor never saw why the project exists. So it got spies, and a comparison with the stem off.
A running node has no way to turn its stem off, and that is on purpose.

| way to compare | why not |
| --- | --- |
| Restart every node without the stem | The visitor waits, and the two scores are of different payments. |
| Let the simulator answer | The page would mix real nodes with simulated ones. |
| **Run a copy of the network without the stem, and send it the same bytes** | Chosen. It doubles the processes. On two cores, a minute of the demo took 20 CPU-seconds, where it had taken 10. |

The spies are those of the privacy promise: a tenth of the nodes, and the supernode. A supernode alone would have been simpler, but it sits on no stem,
so it would have made the relay look perfect. Their guess must be made at once, so it is the first node to show a payment, less the link's delay. That
correction matters. In the simulator, with no stem on a network of this size, the uncorrected guess was right 77% of the time. In three real runs without faults
the corrected one was right on 96 to 98% without the stem, and on 9 to 15% with it. The simulator's best estimator names 13 to 23% on so small a network, so the page says that its spies are simple.

The judge is not told of the demo's blocks. It therefore still expects a confirmed payment at every node, as it does in scenarios.
A wallet whose node was killed just before it answered [used to skip a nonce](bugs/demo-wallet-skips-a-nonce.md).

## What it costs

These figures are from before the spies and the copy. Thirty nodes and the lab, held to two cores of a machine that was busy with other work, for 24 minutes, with one reader of the stream
and no browser. From the third minute on, two random nodes were struck for 15 s of each minute, and every sixth minute had a split.

| payments a second | ready after | the lab's MB at minute 1, 21 and 24 | the lab's cores, at first and at last | the nodes' cores at first | violations |
| --- | --- | --- | --- | --- | --- |
| 1 | 2.0 s | 14, 24, 25 | 0.03, 0.13 | 0.05 | 0 of 1,439 |
| 20 | 2.1 s | 23, 114, 116 | 0.13, 0.28 | 0.31 | 0 of 28,578 |

That is only three minutes past the point where forgetting begins, and no real run has been longer. With the logbook cut to one minute,
the process still grew from 20 to 24 MB in nine; whether that is the allocator settling or a slow leak was not known.

A later run had the spies and the copy, 18 nodes and 10 payments a second, with no faults and no browser. The lab's heap grew by about 2.5 MB a minute, to 70 MB when forgetting began.
It then stayed between 69 and 73 MB for the 16 minutes that were left. So that run shows no leak.

## What surprised us

- **The first version grew by 4.9 MB a minute**, at one payment a second. It started a thread for each judgement. We blamed oneTBB's
  arenas, but 2,000 of those, each on a new thread, cost nothing. The lab's allocator keeps freed blocks on shelves of each thread,
  and loses them when the thread ends. The judge now has one thread for good.
- **Cutting off one node blanks the time to 99%** at first. That is the promise as written: a partition suspends the clocks of all
  that was acknowledged within 10 s of its start. The page says so, and counts those payments as not yet due.
- **The map draws no path.** From outside, a node shows when it got a payment, and not from whom. A guess would have looked better.

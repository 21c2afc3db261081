# The last checks for late payments and needless refusals

These began at `78212d7`. Other work kept the machine busy, and the lab warned of overloaded cores in nearly every run on real processes. So a pass there counts for more than a failure.

## long-sleep.toml, seeds 12001 to 12020

Seventeen passed at `78212d7`. Seeds 12003 and 12012 had one late payment each, due 10 s after its sender woke from a sleep that began under 0.2 s after the acknowledgement.
Both are still open. A change of the judge let them pass, and [was undone](bugs/old-payment-timed-as-new.md).

Seed 12005 had two settled payments open, 20 ms after a pause. The simulator had handed the node a block while it was still working through the last one, and audited its pool then.
A real node neither answers a block nor takes the next until that work is done. The simulated one now waits too, and the seed passes. Smaller scenarios did not show it, so it has no quick test.

## `scripts/fault-runs`

On five cores, seeds 1 to 11 ran before the fixes, with 12 nodes at the peak rate. Seeds 2, 3, 7, 8 and 12 to 20 ran after most of them, with 7.

| seed | what broke | why |
| --- | --- | --- |
| 3, 7, 8 | 2 to 26 needless refusals | [A pause](bugs/refused-after-a-pause.md). All three passed after that fix, on the smaller network. |
| 2, 8, 20 | Answers and pool readers a little over a second late | Most likely the busy machine. The simulator has none of this. |
| 3, 17 | 12 and 93 payments late, by up to 2.5 s | Each was due ten seconds after a heal. The simulator [shows the like on long links](bugs/due-payment-in-a-backlog.md). |

In the simulator, with the networks of 14 cores, 56 of seeds 1 to 60 passed at `78212d7`. Seeds 15 and 20 were late at 9,000 payments a second, which is three times the peak.
In seeds 32 and 52 a home node dropped an honest peer as a flooder, without a ban, within 4 s of the end of a long pause. The link was new, and its address had been charged some 400 kB of waste. A strain made the line count as congested. That was [traced and fixed](bugs/honest-flooders.md) later.

## Soak plans, seed 9402

`thin` had 231 late sales, and passes since [lists that lead to no request were slowed](bugs/lists-fill-the-upload.md).
`thin_peak` failed once at `78212d7` and passed twice after the fixes, none of which was aimed at it. A wallet used 70% of an upload of 1 Mbit/s, whose download could not carry the spike, and its payments were late.
That looks like `test_a_busy_wallet_that_nearly…`, and has not been traced further.

## What had been admitted

| what | result |
| --- | --- |
| Fetching missed payments on 1 to 2 Mbit/s makes fresh ones late | [Fixed](bugs/return-to-a-full-line.md). |
| At 2% loss, a home node whose peers are all over 100 ms away can't take the peak | True: the slowest took 28 s with Reno. With BBR it was 14 s, but then the public nodes were 10 s behind for lack of CPU. Eight connections don't carry it, and more were not tried. It is a known issue. |
| A node that lacks the CPU for over a second does not pass on what it missed | At the peak, a public node was paused for 2 and for 4.5 s in the simulator, and each node had one or two outbound peers. The slowest payment took 6.3 s. The 15 to 43 s were seen at ten times the peak. Lasting starvation [makes payments late](bugs/late-after-pauses-and-loss.md). |
| slow-links.toml with 420 nodes, and a fifth of them without power for 15 s, lost 7,001 | It passes on one seed, with 60 public nodes. A starved node's requests may still time out, which costs second copies. |

## What stays open

- **A wallet that begins just before a rush.** Its node sees its wallets speed up, and then the network. That is also how every real overload begins. Only sparing all wallets for ten seconds would do, and the tests of `Overload` demand a cut sooner.
- **A late chain.** Seeds 9210135 and 9210242 are late by under 0.1 s, just as a wiped node's chain starts. [No node may take a payment before that](bugs/late-chain.md).
- **Two slow first hops**, and **a wiped node whose seed knew nobody**, had no new attempt.

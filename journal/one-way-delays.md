# Peers that date a home node's questions: built three times, and not kept

**This is not in the tree.** `682bc4e8` has the first form, and `cef366ba` the second, with its tests. [One case](#why-it-stays-out) was left unmended. `ec153f7e` has [a third](#a-third-form), which mended that and broke other things.

## The problem

A home node sees only round trips, and guesses which direction is full. It guesses wrong both ways.

- [Beside another program's upload](bugs/upload-next-door.md) it takes an idle download for too thin, and payments take a minute.
- When its own wallets fill a thin upload, pushes lag, since TCP's acknowledgements wait there. It takes that for a full download, and [sends more](bugs/wallets-overfill-an-upload.md).

## The options

| the evidence | outcome |
| --- | --- |
| None: never call a line too thin | Tried before. The slowest payment took 36 s, and lines that really are too thin lose their links. |
| End the pushes, and see whether the delay stays | Not built. Draining the line and widening the windows again takes more than the promised ten seconds. |
| Receipts from the kernel | They are round trips too. |
| The dates in pulses | Those come only under heavy load, and older nodes would take further ones for lag. |
| **The peer says when a question reached it** | Chosen. It is one small message, and needs no agreed time. |

## What follows from it

One state, *slow upward*: the way up takes half a second, at most peers. In it every peer pushes, and none is told to skip ahead or loses its place for a first failure.
Both ends allow longer silences. The line is too thin only after 10 s of that state, and if it has long brought much too little. Apart from that state, the way up no longer narrows the windows of requests.

These are single runs on real TCP, of 24,000 payments, five at a time on four cores. The design was tuned on them.

| beside two uploads, with 2 s of queue | over 10 s | the slowest |
| --- | --- | --- |
| Before, at `831a808e` | 19,384 | over 62 s |
| With no dates: never too thin, and windows that never narrow | 1,216 | 40 s |
| With no dates: never too thin, all push, and none skips | 150 | 13.1 s |
| Both of those | 365 | 29.3 s |
| Dates, all of the above, and longer silences. Three runs, one with discovery | 0 | 6.5 to 6.6 s |

## Only where it is needed

At first a public node dated every home node's tally (`682bc4e8`). Seven pinned runs that must keep every promise then failed, and four expected failures passed, so `bebd14dc` took it all out.
Now the home node asks, and only while most answers are half a second late. The listener's `Hello` serves as the first date. A run with no such delay sends not one byte more.

That left two of the 120 quick pinned runs failing. Each part of the cure was switched off in turn.

| run | with dates asked for in a catch-up | with none asked for then |
| --- | --- | --- |
| `burst-after-a-heal`, seed 20 | 10 payments late, by up to 1 s. It is the same to the millisecond without the state *slow upward*, and without each other part. | The slowest takes 8.5 s. |
| `return-beside-a-backlog`, seed 2 | 2 payments late, by up to 2 s. They are late without each of those too. | None is late. |

So the messages alone moved the dice, in two scenarios that show [open](bugs/swallowed-burst.md) [bugs](bugs/old-payment-timed-as-new.md) on some seeds. In both the queue was a backlog's, of the node's own making, and a date had nothing to explain.
A node that fetches a backlog now begins no such questions. It goes on with them if its last date showed a slow way up.
The seven earlier failures were not on record by name, and were not replayed. Each of the quick pinned runs now passes or fails as it did without the cure.
[Fresh seeds on thin uploads](bugs/wallets-overfill-an-upload.md#fresh-seeds) fail less often.

## On busy cores

These ran on cores with four times as much work as they could do, and with no other change to the test. Each figure is the slowest payment of one run, in seconds.

| | six named peers | with discovery |
| --- | --- | --- |
| Dates with each tally, as in `682bc4e8` | 17.4 | 20.0 |
| Dates on demand | 11.3, 13.3, 16.6 and 26.9 | 68.0 and 41.8 |
| And too thin only after ten unbroken seconds of shortfall | 8.2, 12.7 and 17.0 | 19.8 and 20.4 |
| **In place of that, not too thin in the first ten seconds of a slow way up** | 11.2 and 11.6 | 8.5 |

When the upload first fills, all links can bring next to nothing for 4 s. That passed for a line that had *long* brought too little. The node ended its pushes, and by requests it never came back to 40%.
Demanding ten seconds of shortfall hid a download that brought an eighth of the traffic. Offers wait behind pushes on such a line, so the network seems to make less than it does. `SlowUpload.HidesNoDownload…` caught that.

## Why it stays out

At `cef366ba` the quick pinned runs and the rare swarms end as they do without it. So do the relay's unit tests, but for one of the cure's own: `SlowUpload.HidesNoDownloadThatIsFarTooThin`.
Just before its last changes, the simulator's unit tests passed, and so did 1,000 fresh seeds of `swarm`.

In that test the way up takes 2 s, and the download brings about an eighth of the traffic. These are relays in memory, with eight links.

| each link brings | without the cure | with it |
| --- | --- | --- |
| 22 kB/s, at 3,000 payments a second | Too thin after 1 s. All links stay. | Too thin after 9 s. All links stay. |
| 6 kB/s, at 1,000 | Too thin after 4 s. The links go from 16 s on. | **Never too thin. The links go from 4 s on.** |
| 5 kB/s, at 800 | The links go from 7 s on. Too thin after 10 s. | Never too thin. The links go from 4 s on. |

Two parts need no dates, and might be kept alone. Neither was run alone.

- A leap in delay is no longer route if the node's own bytes ahead of it explain it.
- The line is not blamed while one pusher is prompt. `ALineIsNotBlamedForDelays…` then passes. On real TCP, one run of two with [peers that vary their delay](bugs/peers-vary-their-delay.md) was still late with the first form.

## A third form

This is why that test failed. Most links stood still together, each behind one long frame, while one was heard. That passed for an *outage*, in which silent links are dropped after 2 s, whatever longer silence is allowed.
Behind a slow way up the third form knows no outage. The test then passes.

That showed that `IsNotTakenForOneThoughAllLinksAlmostStandStill…` had met the same rule. With its links kept, seven seconds of offers came in one burst, ahead of their bodies, and the line was called too thin.
So the shortfall must last 5 s, and the test also demands that nobody is dropped. Each of the two tests was seen to fail without its mend.

[Fresh seeds](bugs/wallets-overfill-an-upload.md#with-the-third-form-of-the-cure) fail about as often as without the cure, with fewer late payments.

Privacy is the same, within chance. These are the best estimator's hit rates on the seeds 8601 to 8603. How often a way up was slow in them was not counted.

| scenario | without the cure | with it |
| --- | --- | --- |
| `uneven-delays` | 9.7, 9.8 and 9.6% | The same |
| `spike-on-thin-lines` | 13.3, 13.9 and 12.7% | 13.3, 14.0 and 12.7% |
| That on TCP, with 360 nodes and uploads of 0.2 Mbit/s | 17.4, 16.3 and 18.5% | 17.7, 17.4 and 18.3% |

The pinned runs kept their promises, and beside another program's upload the slowest payments took 9.2 and 10.9 s. But outside checks of real nodes soon found three faults that those runs had missed.

| fault | outcome |
| --- | --- |
| The `Status` that asks for longer silences went on quiet links too, and on all links at once. A spy could match them by that. | `ea1232de` mended it. |
| A sender with a proxy fills its upload with a burst, and then asks its direct peers for dates. That shows them when it pays. | Not mended |
| Behind a slow way up, dead links stay for 15 s. When all died together, about 19 of 83 payments got `first-hop-away` in three runs of four, against none. | Not mended. It was not run again after `ea1232de`. |

A leak is worse than lateness, so it was taken out again. A fourth form must send nothing on direct links that depends on a queue which own payments can make.

## Wrong guesses

- **That the windows of requests were the rest of it.** The pushes kept up. The tail came from *links*: one lost packet is 5 s of silence on such a line, so peers hung up, and their shares went with them.
- **A trial of the pushes for 20 s**, and then the delay on the way down as proof. When round trips grew to 1.5 s, BBR still stood still for 3 s in every ten, on all links at once. That passed for proof, and payments took 21.6 s.
- **Too thin below 60% of the traffic.** BBR brings hardly more in its first seconds on a longer route. One run of two took 32.6 s. The share is now 40%.
- **That dates would cure a download that suddenly fills.** They come every 2 s, through the very queue that they measure, and the refusals come in the first second.
  Demanding proof that the *download* is full raised them from about 100 to about 600 in `too-thin.toml`. So only proof that the upload is full counts.
  Widening the upload's window by the delay on the way down changed nothing. Granting own stems their room as soon as offers outran bodies left nine seeds of twelve with refusals, against eleven, and made one late.

## What it would cost

- A question and its date are 24 bytes each. That is about 150 bytes a second while answers are late, and otherwise one.
- A download that is far too thin, behind a slow way up, is not called so in the first 10 s of that.
- An upload that fills in the middle of a catch-up is noticed only after it.
- On a slow way up, a dead link is dropped after 15 s and not 5. Its share moves after 5 s.
- Any dialler can claim a distance, and so be silent for up to 15 s. It could as well send keep-alives.
- Most of a node's peers can feign a slow way up. All then push equal shares, and one that withholds keeps its share for 10 s. Offers and tallies still cover it.
- Peers of earlier releases send no dates and allow no longer silence. Among them, only a long route counts as slow.

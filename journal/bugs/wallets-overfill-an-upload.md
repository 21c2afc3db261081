# A wallet that overfilled a thin upload makes its node send more

This is open. Two causes are known. `cef366ba` cures them, but [is not in the tree](../one-way-delays.md#why-it-stays-out).

**Found by.** `swarm --uploads --lines`. At `54622ff0` it failed 16 of the seeds 1001 to 1100.

**How it showed.** On uploads of 0.1 to 1 Mbit/s, busy wallets' payments took up to 40 s. Their senders launched thousands of them, which also names a sender.

**Cause.**

1. The upload's queue delayed TCP's acknowledgements, so pushes lagged, and the node took its *download* for full. Own stems then had a fixed room of 128 KiB, which is ten seconds of such a line.
   What had left no longer counted against the wallets either. Links fell silent, deadlines passed, and launches took the rest of the line. Seeds 1008 and 1010 show it.
2. The first burst filled the modem, whose delay then leapt and stayed. That passed for a longer route, so the line seemed free for 9 s, and no wallet was refused. Seed 1008 shows that too.

**The cure.** Neither allowance for a full download applies while [dates](../one-way-delays.md) show the queue on the way up. At home, a leap is no longer route if the node's own bytes ahead of it explain it.

**What was tried.** These are the 57 of the seeds 1001 to 1199 in which any wallet was refused or any promise broken. They ran the first form of the cure, in which every tally was dated. All was tuned on them, and a difference of two runs is chance.

| | runs that fail | payments that their senders launch |
| --- | --- | --- |
| Dates, used only for the download | 34 | 41,240 |
| **Both cures** | 24 | 17,303 |
| And a longer path must show twice. Not kept: it is slow to follow real routes, and broke seven tests. | 23 | 13,913 |
| And a drain counts only once the sockets are empty | 22 | 14,736 |
| That, and wallets are refused on weaker signs of a full line, in two ways | 22, 23 | 13,447, 11,743 |
| That, and no launch while the stem waits for the line | 23, with more late | 8,736 |
| That, and no spare copy while sockets hold much. One slow peer could then block second attempts. | 20 | 16,257 |

Compact stems would save a fifth of the bytes. They were not tried, since their size [would show a guessed key](../compact-encoding.md).

**Test.** `test_a_node_acknowledges_no_more…` and `test_every_payment_crosses_thin…` are expected to fail.

## Fresh seeds

`swarm --uploads --lines --seeds 97001..97300`. Nothing was tuned on them. A difference of one or two runs is chance.

| | runs that fail | late: runs, payments | past the 30 s: runs, payments | needlessly refused: runs, payments |
| --- | --- | --- | --- | --- |
| `a106f72f` | 42 | 27, 14,170 | 2, 2,523 | 19, 7,274 |
| `96436352` | 47 | 35, 18,003 | 2, 5,041 | 18, 7,234 |
| **`94baf550`, as the relay is now** | **47** | 35, 17,981 | 2, 5,041 | 18, 7,234 |
| With the cure | 41 | 28, 9,689 | 1, 532 | 21, 7,431 |

So more runs fail than at `a106f72f`. So they do of the seeds 71001 to 71300: 47 at `6def3056` and 46 at `54622ff0`, against 43. Which change brought that is not traced.
Three of those miss the 30 s: 71097, 71132 and 71291. With a longer drain all their payments come, within 48 s.

No payment is lost for good. Those past the 30 s are in seeds 97129 and 97130. With a longer drain every node gets them all, the last after 111 s and 33 s.

The cure mends 97010, 97015, 97033, 97069, 97099, 97104, 97247, 97278 and 97298, so those probably have the two causes above. It breaks 97117, 97118 and 97199.
The 47 are grouped here by what their lines do, which is only a hint at their cause. There was no time to trace them one by one.

| in the run | late, and perhaps refused too | only refused |
| --- | --- | --- |
| Some lines slow down | 97015, 97018, 97033, 97069, 97080, 97081, 97085, 97099, 97104, 97120, 97129, 97130, 97134, 97150, 97152, 97184, 97231, 97247, 97257, 97259, 97260, 97270, 97298 | 97068, 97180, 97191 |
| Otherwise, some routes grow | 97010, 97070, 97108, 97177, 97194, 97204, 97222 | 97021, 97031, 97056, 97138, 97176, 97223, 97236 |
| Otherwise, some lines lose packets | 97008, 97105 | 97289 |
| None of those | 97035, 97147, 97278 | 97046 |

## With the third form of the cure

`ec153f7e` [was taken out too](../one-way-delays.md#a-third-form). This is the same swarm, on the seeds 63001 to 63300 and 64001 to 64300. Nothing was tuned on them.

| | runs that fail, of each 300 | late: runs, payments | past the 30 s: runs, payments | needlessly refused: runs, payments |
| --- | --- | --- | --- | --- |
| `a106f72f` | 36 and 37 | 52, 21,028 | 2, 156 | 30, 19,979 |
| `a3796ff2`, as the relay is now | 40 and 36 | 57, 29,413 | 4, 500 | 27, 17,086 |
| With it | 35 and 37 | 49, 17,126 | 1, 52 | 32, 19,425 |

So the numbers of failing runs differ only by chance. With the cure fewer payments are late, and more are refused. The runs that still fail are not traced.

## An honest peer is dropped

In seed 71132, home lines slow to a quarter, which leaves uploads of 0.1 Mbit/s. After 26 s one node drops an honest peer for spam.
`96436352` does that too, and `a106f72f` does not on this seed. It showed in one run of these 600. It is not traced.
With the seeds 1 to 40, that scenario drops one in five runs, and in none at `ec153f7e`.

`test_a_node_on_a_very_thin_line_drops…` is expected to fail.

# A wallet that overfilled a thin upload made its node send more

Two causes are cured, and the rest is open.

**Found by.** `swarm --uploads --lines`. At `54622ff0` it failed 16 of the seeds 1001 to 1100.

**How it showed.** On uploads of 0.1 to 1 Mbit/s, busy wallets' payments took up to 40 s. Their senders launched thousands of them, which also names a sender.

**Cause.**

1. The upload's queue delayed TCP's acknowledgements, so pushes lagged, and the node took its *download* for full. Own stems then had a fixed room of 128 KiB, which is ten seconds of such a line.
   What had left no longer counted against the wallets either. Links fell silent, deadlines passed, and launches took the rest of the line. Seeds 1008 and 1010 show it.
2. The first burst filled the modem, whose delay then leapt and stayed. That passed for a longer route, so the line seemed free for 9 s, and no wallet was refused. Seed 1008 shows that too.

**Fix.** Neither allowance for a full download applies while [dates](../one-way-delays.md) show the queue on the way up. At home, a leap is no longer route if the node's own bytes ahead of it explain it.

**What was tried.** These are the 57 of the seeds 1001 to 1199 in which any wallet was refused or any promise broken. All was tuned on them, and a difference of two runs is chance.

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

**Test.** `test_a_wallet_that_overfills_its_upload…` in tests/known_issues/test_real_lines.py.

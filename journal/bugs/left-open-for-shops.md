# Shops' smaller bugs and old leads

Each was looked at again after `96436352`. None was cured.

## Gaps behind a backlog

**Found by.** [An outside check](../outside-checks/stems-fixes.md), on busy cores, where gaps took up to 39 s behind a backlog of 20 s.

**Cause.** Missed payments are asked for after the open ones, and a peer's time to answer does not run while the node's own line is full. Otherwise a payment that a peer holds would be a gap.
In the relay's test network, on a line of 30 kB a second, the gap comes this late:

| the backlog takes | one peer | three peers |
| --- | --- | --- |
| 10 s | 10.6 s | 13.8 s |
| 20 s | 21.2 s | 22.2 s |
| 28 s | 29.6 s | 30.6 s |

So the last 2 or 3 s of the promise are lost. The 39 s did not show there. Asking for missed payments first would make open ones late in their place, so no cure was tried.

**Test.** `KnownIssue.AGapIsInTimeBehindABacklog…`.

## Millions of missed ids

The relay seeks two million ids at a time, and [the store keeps the rest](gaps-beyond-two-million.md). So each further two million add a turn of asking.
In the relay's test network, three blocks with 4.2 million ids all had their gaps within 30 s. That took a minute of CPU and 420 MB, so the test was not kept. Six million were not run again, and no cure was tried.

## Old leads

| lead | what was found |
| --- | --- |
| A fork from an old block [could hide a gap](fork-from-an-old-block.md) for 65 minutes after an upgrade. | That rule has gone. Every snapshot that lists too few ids is now a gap, however long the absence. |
| One count [stood at 6 s](../outside-checks/sixth.md), with clocks 8 minutes apart. | It did not show when that check ran the seed again. Such clocks [hold counts back](peers-time-was-half-used.md#what-is-left) until the first blocks. Whether that was its cause is not known. |
| Counts that reached 10 s with a rival signed [rose by three quarters](../quiet-stems.md). | The figure is no count of errors. It takes each node apart, and a rival that has yet to be sent. On one commit, 13 batches of 100 seeds gave 5,373 to 16,811, with no unpaid sale. The old runs were not repeated. |
| `ready` was flagged once, and a replaced payment was `seen` on a branch over 70 minutes old, in [the fifth check](../outside-checks/fifth.md). | Not traced. The machine stood still for up to 19 s in the first. The page names no seed for the second. |
| A pool [takes a third spend](third-spend-beside-a-shown-rival.md). | The one cure breaks the promise of no silent rival, and the bug breaks none. It was not tried again. |

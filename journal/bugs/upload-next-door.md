# Another program's upload made a home node a minute late

**Found by.** An outside check of real lines at `831a808e`. `a106f72f` has it too.

**How it showed.** Two uploads filled a line of 1 Mbit/s up, whose modem queues 2 s. The download was idle. A third of 24,000 payments took over 30 s. Plain TCP beside the node was 7 s late at worst.
Round trips that grew to 1.5 s did likewise: 9,194 payments took over 10 s, and the slowest 34 s.

**Cause.** TCP's acknowledgements wait in the upload, so pushes really do lag for about ten seconds, until BBR follows. The node took that for a thin download, and ended its pushes.
It then went by requests, which wait in the upload too, and got a fifth of the traffic. It took that fifth for all that the line could bring, so it never asked for pushes again.
A lost packet also silenced a link for over 5 s, so peers hung up. And at a steady 1.5 s, BBR's pauses got one pusher after another demoted, until one was left.

**Fix.** [Peers date the node's questions](../one-way-delays.md), so it knows when the way up is slow. That page has the runs, the losers and the costs.

**What is left.** In eight runs the slowest payment took 5.3, 5.8, 6.1, 6.5, 6.5, 6.6, 9.3 and **12.8 s**. The last had 160 late, in the first ten seconds, and was not traced. With 1 s of queue it took 2.7 s.
The node is `watching` only a tenth of the time, since its rounds of tallies take too long.
When round trips leap to 1.5 s, the payments of the next few seconds take 9 to 11 s. That is BBR's time to follow.
A sender could change its congestion control for a few round trips. That was not tried, since it would deepen the queue of a download that really is full.

**Test.** The suites `SlowUpload` and `OneWay`. `test_another_programs_upload…` seeks what is left on real TCP, and is expected to fail.

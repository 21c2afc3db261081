# A home node that returned to a nearly full line dropped honest peers

**Found by.** The review of `3fb37f5`.

**How it showed.** A home node came back after 30 s to a line of 1 to 2 Mbit/s, of which fresh payments take 1. In 11 of 16 simulated runs it dropped honest peers, or payments were late.

**Cause.** Eight connections shared the line. The four pushers needed more than their part, while the other four filled theirs with the backlog. So the pushers fell up to 20 s behind.
Each lost its place for that, until one peer pushed everything. What they had sent then came as copies, or uninvited, and passed for a flood.

**Fix.** The line counts as *crowded* while a backlog and fresh payments come, and three peers answer half a second late. All peers then push alike, and none loses its place for a late answer.
Once a link's window can hardly shrink further, its backlog rests after each late answer. A prompt peer's never does, so hostile peers can't slow an honest one by this.

None of 24 runs now breaks a promise, and a catch-up at 2 Mbit/s takes 26 s, as before. Fresh payments still take up to 8 s meanwhile. The node launches some of its own, which are slow to come back.

Rests shorten the queues by which a node knows that its line is full, and at first that caused a false gap. So on a crowded line, a gap also waits while most peers answer 0.2 s late.

**Cost.** Three hostile peers can make a line seem crowded during a catch-up. Each then pushes an eighth, and loses its place only for delivering too little.

**A fault of the fix.** A tester of it raised a line's round trip by 0.8 s during a catch-up. The backlog rested though the line was idle, and took 46 s or more, where it had taken 22 to 28.
A delay of up to a second that every answer has lately had now causes no rest. Eight runs then took 23 to 32 s, so two were still late, until [windows came to ignore a longer route](longer-routes.md). `CatchUp.IsInTimeThoughEveryRoundTripGrowsMeanwhile` tests it. The 24 runs above were not repeated, but for four.

**What was tried.** Equal shares without the rest still dropped peers in 4 of 12 runs. So did a longer wait for a former pusher's last bodies, in 6 of 12, and that was not kept.
Resting whatever the window's size left links idle, and slowed catch-ups that had no fresh payments to protect.
The simulator's line takes one message from each connection in turn, which is hard on pushers. With equal bytes for each, the old code failed 5 of 12 runs, and with one queue for all, none.

**What is left.** On real TCP and a line of 1.3 Mbit/s, fresh payments take up to 19 s during the catch-up. The cause is not traced. No route changes there, so the fix for longer routes does not help.
`test_a_home_node_that_returns_to_a_thin_line…` in tests/known_issues/slow.py showed it. [One rate for the backlog](../full-download.md) has since replaced the rests.

**Test.** `ThinDownloads.ThatFreshPaymentsNearlyFill…` and `OneTraitor.CannotCauseAFalseGapOnASaturatedLine`.

# A dropped flooder left seconds of junk in a slow line's queue

**Found by.** The swarm: seeds 121399, 616270 and 12205685, and with `--shops` 222414, 707890 and 12109534.

**How it showed.** Payments were up to 7 s late at a node with a line of 1 Mbit/s. The node had [dropped its flooders](flooder-on-a-slow-line.md) within seconds.

**Cause.** Each flooder had a whole TCP window under way by then, which is 4 s of that line in the simulator. Those bytes still had to cross it. Every new link to a flooder added as much, and so did a mere visit.
Meanwhile honest peers seemed silent, and were dropped too. Real TCP is no better. Its window grows with the round trip, and so with the very queue that it fills.

**Fix.** A [wasteful](window-starved-far-links.md) link may have only as much under way as it has brought in about the last second, and 64 KiB at least. The node sets that with `TCP_WINDOW_CLAMP`.
The simulator's line keeps to the same `ReceiveWindow`. It still delivers everything that was sent before a close.

On the kernel's TCP, a flooder queued 1,010 kB ahead of a real node's line of 1 Mbit/s. It now queues 135 kB.

**Cost.** One system call for each 16 KiB that such a link brings. With a round trip of over a second, it carries only about 64 KiB in each.

**What is left.** Each link may queue 64 KiB, which is half a second of such a line. A sender that ignores TCP's window can still fill any line, but it needs no link for that.

**Test.** `SwarmFinding.AFlooderMakesNoPaymentLate…` and `ReceiveWindow`. `test_a_flooder_queues_about_a_second_of_a_slow_line` runs a real node on the kernel's TCP.

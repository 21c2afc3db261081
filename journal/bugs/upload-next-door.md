# Another program's upload makes a home node a minute late

This is open.

**Found by.** An outside check of real lines at `831a808e`. `a106f72f` has it too.

**How it showed.** Two uploads filled a line of 1 Mbit/s up, whose modem queues 2 s. The download was idle. A third of 24,000 payments took over 30 s. Plain TCP beside the node was 7 s late at worst.

**Cause.** TCP's acknowledgements wait in the upload, so pushes really do lag for about ten seconds, until BBR follows. The node takes that for a thin download, and ends its pushes.
It then goes by requests, which wait in the upload too, and gets a fifth of the traffic. It takes that fifth for all that the line can bring, so it never asks for pushes again.

**What was tried.** A build that never calls a line too thin, in one run beside the real one. Payments over 10 s fell from 19,384 to 989, and the slowest from over 62 s to 36 s.
So that mode does most of the harm, and needs a way out, such as a trial of the pushes. But that alone would not keep the promise.

**Test.** `test_another_programs_upload…`, which is expected to fail.

## A cure that was taken out

`682bc4e8` has peers date a home node's questions, which shows which way a delay lies. It also retries sooner through Tor. Beside another program's upload, seven runs then took 5 to 9 s and one 12.8 s, against over 62 s.
Of `swarm --uploads --lines --seeds 71001..71300`, 43 runs fail at `a106f72f`, 46 at `54622ff0`, and 40 with it.

With it, seven pinned seeds that must keep every promise did not, while four expected failures passed. So it was taken out. [The part for Tor](tor-late-after-a-slow-spell.md) is back.
`cef366ba` asks for dates only while answers are late, and then no pinned seed fails. Payments took 8 to 12 s at worst in three runs. But [a download that is far too thin fared worse](../one-way-delays.md#why-it-stays-out), so that is out too.

`NoWalletIsRefusedWhileTor…` failed beside the first form too, but not by it. The judge had lost [an excuse](time-that-nothing-bore-out.md), which was put back.

# The limit on TCP's window starved far links

**Found by.** A tester of recent fixes, with real nodes.

**How it showed.** A home node had one peer, 0.9 s away, and was down for 35 s at 400 payments a second. Its catch-up took 35 to 47 s.
With 2% loss and a round trip of 0.8 s, up to half of all payments were late. There was no flooder.

**Cause.** [Every link was held](flooder-left-a-queue.md) to what it had brought in the last second. Near that round trip such a window hardly grows, and each loss shrinks it.

**Fix.** Only a *wasteful* peer is held to it. That is one that has lately wasted 16 KiB more than an honest peer might. Any other window is left to the kernel.
The catch-up takes 19 s, as it did before there was a limit. With loss, none of 10,000 payments was late in three runs.

**Cost.** A peer that has brought much of use has a wide window, and can fill it once with junk. Stems are never counted as waste, so a flood of those is not limited.

**Test.** `PeerLinks.LimitAPeersWindowOnlyWhileItIsWasteful` and `Budget.APeerIsWastefulOnly…`. The flooder's tests are unchanged.

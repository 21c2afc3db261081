# A failed write threw away whole messages, and blamed the peer for them

**Found by.** A reading of the links at `a106f72f`.

**How it showed.** A peer hung up while its messages waited for a worker. Those never reached the relay, and were charged to the peer as waste.

**Cause.** A hang-up was reported by whichever of a read and a write met it first. All unread bytes then passed for one frame that had never ended. That is true only after a read, which begins when no whole frame waits.

**Fix.** A write that fails only shuts the socket down. The reads go on to the end, and report the hang-up.

**Test.** `PeerLinks.HandOverTheWholeMessagesThatWaitWhenAWriteFails`.

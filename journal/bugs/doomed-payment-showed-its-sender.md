# A payment that nobody could take showed its sender

**Found by.** [An outside check of a cluster](../outside-checks/cluster-on-lark.md) at `54622ff0`.

**How it showed.** Both hops were honest and up each time.

| the sender | what it did |
| --- | --- |
| booted with a clock that had stood still, and its chain started 10 s later | It launched a payment that had expired. |
| had a clock that was 25 s slow | The same. |
| came back in a payment's last 10 s | It blamed both hops, so its next payment left by a third node. |
| sent two bumps that lost to a block, just beyond the first hop | The same. |
| had a short disk for 6 s | It launched a payment that had got out. |
| waited over 25 s for its chain after a start | It gave a confirmed payment to a peer. |

**Cause.** [The rule that silence proves nothing](silence-taken-for-a-black-hole.md) knew two lags of the sender: its tallies and its ledger. It did not know its clock, or its room.
A hop said nothing of a stem in its last seconds, which no pool takes. And blame was never taken back.

**Fix.** A hop's *unable* now stops a payment's time, if the sender's time is in doubt or either clock leaves the payment under 10 s. Hops say it of such stems.
A silent hop counts beside one that declines, if every source's ledger is ahead. A hop is acquitted once the payment turns out to be spent or expired.
What two sources have shown gets one more wait when room returns. The reserve is called before a long lag needs a third node's word.

Calling the reserve only until it had the payment was worse than before: its link closed, and a peer was asked too.

**Cost.** Two hops that lie together can hold a payment up for 20 s while its sender's time is in doubt.

**What is left.** A node that has no room is soon offered nothing. It then can't tell a payment that got out from one that was swallowed, and the 10 s force its hand. The check's script showed 10 launches of 48 before, and 3 of 24 after.
A lag of over 20 s still takes a third node's word, now the reserve's, since [two may lie](two-lying-hops.md). So those two scripts still fail. The other four pass.

**A second cure for the short disk was undone.** A payment that only one peer has shown is launched at 6.5 s, if room comes just before. `26ebbc2e` gave it 8 s then, as if both hops were away.
An outside check on real nodes found that this added to the time that lying hops gain: 14 of 15 payments were late, against 4. It also broke the promise of a launch "within 6.5 s of the acknowledgement, or 8 s if both hops are away".
`ASenderWhoseDiskRecoversAtItsDeadlineFetchesWhatOnlyOnePeer…` is expected to fail, and `AnEchoAndTwoBlackHoles…` holds the launch to its time.

So stays a sender with no room whose second hop is slow to say that it holds the payment. It blames the first, and its next round goes to a peer.
With two real black holes that round gets the payment out after 7.7 s. So there is hardly time to wait for that answer, and no wait was built.

**Test.** In the suite `Hearing`: `ASenderWhoseTimeIsInDoubt…`, `ASenderWhoseClockIsSecondsSlow…`, `APaymentInItsLastSeconds…`, `BumpsThatLose…`, `ASenderWhoseDiskRecovers…` and `TheReserveIsCalled…`. `KnownIssue.ASenderThatIsOfferedNothing…` is expected to fail.

# Free windows of doubts ran out at home

**Found by.** Its developer.

**How it showed.** A cheat with 20,000 accounts kept exactly half of a home node's peers busy with doubts. In the fifth minute honest sales stopped counting. In the sixth the node dropped an honest peer.

**Cause.** Such peers [get their windows free](doubts-part-honest-peers.md). That was done by a refund, and a home node limits refunds to 1,000 bytes a second for another reason.
Beyond that limit it still asked for windows, and charged the peer for them. The older test missed it, since all of its peers passed the doubts on. No budget is held against most peers at once.

**Fix.** A free window is waived, whatever has been refunded. Free windows have a limit of their own.

**Cost.** If half of a home node's outbound peers are hostile, they can again send it 14 Mbit/s of doubts. The limit on refunds had stopped that by accident.

**Test.** `CheatWithManyAccounts.CannotOutlastTheFreeWindows…`.

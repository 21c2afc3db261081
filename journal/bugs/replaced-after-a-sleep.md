# A snapshot just after a sleep turned a paid sale into a replaced one

[Snapshots that say what they cover](../snapshots.md) have since replaced the fixes below, and closed what they left open.

**Found by.** A tester of the clients.

**How it showed.** A machine slept for 75 minutes, while the chain confirmed a payment in its pool. A correct snapshot came just after it woke, and the payment became `replaced` for good. `wallet pay` then paid again.

**Cause.** The node assumed that a snapshot lists any confirmed payment that is still in the pool. But the pool follows the clock a moment late, and doubts a leap for two minutes.

**Fix.** The ledger goes by the wall clock. A snapshot that comes after a payment's expiry replaces it only if the node holds the confirmed rival.

This is the rule behind all the bugs of its kind: **a spent nonce shows that a payment is replaced only if the node would know of that payment's own confirmation.**
It would not if a snapshot came after the expiry or lists too few ids, or if memory may have dropped the confirmation. It then says `expired`, or nothing new.

**Cost.** If the clock was in fact wrong, a payment that such a snapshot replaced stays `seen`, and not covered, until its rival comes.
A tester of the fixes showed that with a clock that was 15 minutes fast for one second. It is a known issue: `KnownIssue.ASnapshotUnderABrieflyFastClock…`.

**Tried.** At each block we looked again at such payments, and called them `replaced` if the clock had gone back before their expiry. That cured the known issue.
But the second clock may be the wrong one. In a test with a sleep of 75 minutes, a snapshot that opened an account, and then a clock that fell behind, it made a paid sale `replaced`.
We then did it only if the snapshot came within 65 minutes of the block before. One old block just after the sleep brought the same wrong answer back. A wallet pays again for that answer, so neither was kept.

**What the rule leaves.** A clock that is far behind makes an old payment look young. Only [the count of a snapshot's spends](replaced-under-a-slow-clock.md) protects it then.

**Test.** `OneSale.ASnapshotJustAfterALongSleep…`.

# Retries and probes kept a slow Tor clogged for ever

**Found by.** Not recorded.

**How it showed.** In a unit test, a proxy built 30 circuits a second, and wallets used 40% of that. It paused once for 5 s. In the 150 s of that run, 60% of the payments were refused, and two thirds of the others were late.
With 10 circuits a second, most of what was acknowledged took over 30 s. With 4 a second, a proxy that was slow to start was never found to be up.

**Cause.** A visit that takes 4 s brings more visits, which keep the queue that long. Whenever the clog lifted, all that had waited began at once. A slow proxy was hardly ever called clogged, since that took 256 visits.
Probes began eight times a second, so each timed out in the queue. The tests' proxy hid this, since it spent nothing on a visit that was going to time out.

**Fix.**

- After 16 late answers in a row, only a window of visits may wait in the proxy. It starts at 12, and grows with each prompt answer. Wallets are refused while it is full. Time in which the node was frozen makes no answer late.
- After every 400 unanswered probes, 15 go a second apart. The queue empties meanwhile.
- Further questions to seeds begin only while half of the sockets are free. They could take all of them, and hang.

The same run now refuses 9%, and none is late. With 5 or 10 circuits a second, a few payments that were taken before the queue showed are still late. No design avoids that: until its answers are due, a slow Tor looks like a fast one.
It has a cost. A Tor that always took over 4 s was treated as a queue, [until a later fix](slow-tor-taken-for-a-queue.md). In a long outage, one return in four is noticed by slow probes.

**Test.** These of `ProxiedPayments`: `ASlowProxyThatPausesIsNotKeptCloggedByRetries`, `AnswersThatWaitedForAFrozenNodeAreNotTakenForAQueue`, `ProbesDoNotKeepASlowProxyDownForEver` and `QuestionsThatHangAtTheSeedsLeaveRoomForPayments`.

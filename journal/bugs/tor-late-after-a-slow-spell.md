# Payments through Tor were late well after a slow spell

**Found by.** A tester of a fix.

**How it showed.** Three of six public nodes were paused, and new circuits took 4 s for a spell of 10 s. Of 400 payments by new keys, 3 or 4 took up to 27 s. One of them was accepted 9 s after the spell.

**Cause.** A key whose four routes hang needs spare visits, and [those were held back](slow-tor-taken-for-a-queue.md). The window grew by one for each prompt answer, but most visits are overtaken, and did not count. So first tries alone kept it full.
Once it opened, the key waited behind the needless spare visits of the spell.

**Fix.** The window also grows by the visits that a prompt answer overtakes. A stranded key's spare visits go before other keys'. In the same run the slowest payment now takes 9.6 s.

**Cost.** The window opens faster, also at a proxy that has a queue and answers out of order.

**During the spell itself** such a key still waited, since the delay might be a queue that spare visits would keep long. But a visit that a later one has overtaken is in no queue.
So a stranded key's first try that stalls and is overtaken now counts as failed, and the next is a first try too. That costs a key four more circuits for each such round, and only while Tor answers others.
`ProxiedPayments.AKeyWhoseFourRoutesHangIsInTimeWhileTorTurnsSlow` was an expected failure, and shows it.

**What is left.** A key whose four routes hang needs two circuits in a row, so it is late if each takes over about 4.5 s.
A key whose recipients answer and swallow its payment is not stranded, so it waits behind the backlog.

**Test.** `ProxyQueue.TheWindowReopensThoughMostVisitsAreOvertaken` and `KeyRoutes.AStrandedKeyDoesNotWaitBehindABacklogOfSpareVisits`.

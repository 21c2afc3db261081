# A Tor that was merely slow was taken for a queue

**Found by.** A tester of a fix.

**How it showed.** A proxy had no limit on its circuits, but took 4.6 s to answer on each new one. The node refused 80 of 90 payments with `queue-full`, and never recovered. A slow spell of 6 s kept wallets out for 15 s more.

**Cause.** [An earlier fix](retries-kept-a-slow-tor-clogged.md) took 16 late answers for a queue. It then let only 12 visits wait, and refused wallets while they did. Only prompt answers raised that number, and none came.

**Fix.** Late answers now hold back only *spare* visits: retries, and routes beyond a key's first four. Those are what kept a queue long, and holding them refuses nobody.
If the delay then stays as it was, it is latency, and spare visits go again, 200 a second at most. Wallets are refused only once visits take 7 s, or the delay rises and first tries alone come so fast that they will. The old window then applies.
The older rule, of 256 visits that have hung for 3 s, had the same fault. It now allows for a delay that the answers have shown.

A scripted proxy, two minutes a row, with payments at random times. A payment counts as late if no recipient has it after 9.5 s.

| the proxy | refused before | now | late before | now |
| --- | --- | --- | --- | --- |
| takes 4.6 s; 2 new keys a second | 91% | none | 0 | 0 |
| takes 6.3 s; the same | 89% | none | 0 | 0 |
| takes 3.5 s, and 5 s for a spell of 6 s; 5 new keys a second | 49% | none | 0 | 0 |
| swings between 3 and 6 s; the same | 94% | none | 0 | 0 |
| builds 30 circuits a second, is used to 40%, and pauses for 5 s | 16% | 16% | 6 | 11 |
| the same, used to 80% | 35% | 37% | 17 | 46 |
| builds 30 a second, and is asked for 36 | 58% | 48% | 0 | 19 |
| builds 30 a second, and is asked for 60 | 83% | 64% | 19 | 38 |
| builds 30 a second, takes 4 to 5 s besides, and is used to 70% | 95% | 34% | 1 | 34 |
| builds 5 a second with 1 s of jitter, and is asked for 10 | 84% | 65% | 37 | 53 |

**Cost.** A real queue is told from latency a few seconds later, so more of the payments that are taken as it forms are late. While the two are being told apart, or the delay keeps changing, a key's further routes may wait.

**What lost.** A limit of 7 s by the measured rate, with no window to fall back on, kept an overrun proxy near its timeouts for good. Doubling the spare visits each round trip overran a proxy that had both latency and a limit, again and again.
Three more faults showed with real nodes. The rate of a quiet time was taken for the proxy's limit. A first try that failed waited among the spare visits. And a backlog of those, let go at once, pushed first tries out at the recipients.

**What is left.** A delay of 7 s refuses wallets whatever its cause, since it leaves a payment no time for a second try. And 256 visits that hang for 3 s still do so until 16 answers have come.
Before that, latency looks just like a queue in which they would all be late. `KnownIssue.AVerySlowProxyWithNoQueueKeepsNoWalletOut` shows both.

**Test.** These of `ProxiedPayments`: `AProxyThatIsSlowButHasNoQueueKeepsNoWalletOut`, `ASpellOfSlowCircuitsKeepsNoWalletOut`, `KeysAreWidenedInTimeOnceADelayHasTurnedOutToBeLatency`,
`TheRateOfAQuietTimeIsNotTakenForASlowProxysLimit`, `AFirstTryThatFailsIsMadeAgainAtOnceThoughTheProxyIsSlow`, `ABacklogOfSpareVisitsDoesNotBeginAllAtOnce`
and `WalletsThatOverrunASlowProxyAreRefusedAndTheOthersAreThenInTime`.

# A slow spell overruns a Tor that is near its limit

**Found by.** Not recorded. **It is open.**

**How it showed.** A scripted proxy builds 30 circuits a second, and new keys use 24 of those. For 10 s, each new circuit takes 4.5 s longer. The slowest payment takes 11 s, and 121 are refused, which is 20 s of them. An earlier report had payments of up to 30 s.

**Cause.** A key with no answer after 3 s tries other recipients, and after 4 s it is widened. [Such spare visits are held back](slow-tor-taken-for-a-queue.md) only once 16 answers have come late. By then they have made a queue, which adds to the delay.

**What was tried.** Spare visits were also held back while 16 visits waited, and the oldest had not been overtaken for 2.5 s. The same run then refused nobody, and its slowest payment took 7.2 s.
But until the late answers come, a slow Tor looks just like recipients that are away, and then the spare visits are needed at once. `ProxiedPayments.APaymentFindsTheFewRecipientsThatAreLeft` failed, so the change was undone.

**Test.** `KnownIssue.AProxyNearItsLimitThatTurnsSlowKeepsNoPaymentLateAndNoWalletOut`.

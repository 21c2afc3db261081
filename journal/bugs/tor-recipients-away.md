# Payments through Tor were late while recipients were away

**Found by.** The swarm, by `3fb37f5`. The review of `3fb37f5` traced it.

**How it showed.** With most public nodes away, payments were up to 6 s late, and wallets got `proxy-down` though Tor worked. Swarm seed 619811 and `--shops` seed 706944 showed it.
The judge hid the rest, since it counted Tor as down while most public nodes were out of reach.

**Cause.** A visit to a node that is away hangs for 10 s. Its payments waited that long, and such visits could fill all 256 places. A route gave up after three failures.
Four probes could miss the few nodes that were left. After an outage a payment waited its 4 s for more routes, though noticing the return had already taken 3 s.

**Fix.**

- A visit that has hung for 4 s has its payments queued again. A route keeps trying until it is answered, or the payment is queued anew. Neither depends on whether a payment has come back.
- A key that gets no answer by any route turns to the recipients that last answered this node.
- 24 probes begin together in any doubt, and then eight a second. They take the recipients in turn.
- Keys that waited for the proxy are widened at once. With few recipients, a widened key takes two routes to each.
- Hanging visits [no longer use up the places](tor-refused-new-keys.md).
- The judge counts Tor as down only while no other honest public node is in reach.

It costs more circuits while nodes are away, and twelve more for each waiting key when Tor returns. Keys that are stranded together may share a recipient, which hints that they share a node. So does leaving together.

**What is left.** A sender finds a live node only by trying it. If hardly any are left, or a hostile one answers in their place, that may still take over 10 s.
The rules above try about 30 recipients in that time. Trying all would take hundreds of circuits for each key. `KnownIssue.APaymentThroughTorFindsTheLastHonestRecipientInTime` shows it.

**Test.** `SwarmFinding.PaymentsThroughTorAreInTimeWhileRecipientsAreAway`, `SendProxy.OneHonestPublicNodeInReachLeavesASenderNoExcuse`, and these of `ProxiedPayments`:
`VisitsThatHangOnRecipientsThatAreAwayKeepNoOtherWaiting`, `ARouteKeepsTryingUntilItsRecipientsReturnThoughAnotherSwallowsThePayment`, `APaymentFindsTheFewRecipientsThatAreLeft` and `APaymentThatWaitedForTheProxyGoesByAllRoutesAtOnce`.

# Some payments through Tor kept to too few routes

**Found by.** The swarm.

**How it showed.** Swarm seed 3500141 had a late payment. So had seed 41012, with `network.send_proxy=0.8`.

**Cause.** In the first, a wallet paid just as Tor returned. The key was then marked as wide for an older payment's sake, and the new one was not sent by the new routes. Nor could it widen the key any more.
In the second, the key had made over eight payments, so no late return could widen it. Six of its eight routes hung, and the other two led to a spy.

**Fix.** Widening always sends the key's recent payments again. A key is also widened when most of its routes hang while another is answered. That does not depend on what has come back. It costs eight more routes for such a key.

A key with no answer at all turned to the last recipients that had answered any key, however long before. Those could link the two keys. Now only answers of the last 10 s count.

**What is left.** Keys that pay within those 10 s can still be linked so. The choice is between that and a late payment, since nothing else tells a key in time which nodes are left. `KnownIssue.AStrandedKeyDoesNotShareTheRecipientsOfAKeyThatHasJustPaid` shows it.
We tried turning to no other key's recipients. That test then passed, and `ProxiedPayments.APaymentFindsTheFewRecipientsThatAreLeft` failed.

Seed 3500141 then had another late payment. Two honest recipients were up, and all four circuits to them had hostile exits, which answered and swallowed it. More circuits would make that rarer than one in 10,000, but no number rules it out.
That seed has since come to pass, but the fault remains. `KnownIssue.APaymentThroughTorOutlastsTwoHostileExitsToEachOfAFewRecipients` shows it.

**Test.** `SwarmFinding.ABusyKeyIsInTimeThoughOnlySpiesAnswerItsRoutes`, and these of `ProxiedPayments`: `APaymentThatIsTakenJustAsTheProxyReturnsGoesByAllOfItsKeysRoutes`,
`ABusyKeyIsWidenedWhenMostOfItsRecipientsAreAwayWhateverComesBack` and `AStrandedKeyDoesNotTurnToTheRecipientsOfAKeyThatPaidLongBefore`.

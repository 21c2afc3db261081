# A node that only shook hands kept payments in, and wallets out

**Found by.** An outside check of the relay at `a106f72f`.

**How it showed.** A node had one slot, a primary with no room, and a backup that was up. It said `202`, and had sent nothing 90 s later. Another node had a first hop that turned it away, and lost the other. It said `first-hop-away` for good, and not for 20 s.

**Cause.** A full node finishes the handshake before it hangs up, and the dialler counted that as a link. So each redial closed the backup, and started every wait for a first hop again.

**Fix.** A link that we dialled counts only from the far end's `Hello`, or its welcome. Until then it takes no slot, and is in none of the relay's lists. Calling such a hop *away* would have been a smaller change, but a hop that is away is forgiven for the payments that it has swallowed.

A peer may also greet and then go. So an absence of the hops ends only once one has been back for 5 s. And a payment's waits after an outage add up over all the node's returns.

**Cost.** A link to a listed peer or a first hop is of use one round trip later.

**Test.** `PeerLinks.KeepABackupWhileItsPrimaryOnlyShakesHands`, `test_a_primary_with_no_room_never_takes_the_slot_of_a_backup`, and in `QuietStems`: `ALinkCountsOnlyOnceItsFarEndHasAdmittedTheNode`, `AHopThatComesAndGoesDoesNotStartTheRefusalsAgain` and `APaymentLeavesThoughNoLinkLivesForASecond`.

# A public node that is cut off alone lacks its own payments

**Found by.** The outside check, in the plan `absence` with seed 9901.

**How it showed.** A public node had no peer for 294 s. Its wallets' payments stayed `relaying`, and were in no pool until a few seconds after the heal. The second promise holds on every side of a partition, however small.

**Cause.** A node launches nothing for want of peers. Whatever is in its pool is shown to the first peer that comes, which would name the sender.

**Tried.** The node launched its payment after it had waited out its deadline with no peer. That met the promise, and gave the sender away. At the heal the payment took no stem, and a stranger that dialled the node fetched it before anybody else had it.
The lab's estimators do not look for that, and named about as many senders as before. So a test now guards against it.

**Not built.** Two other designs fail on paper.

- *Two entries: one for local readers at once, and one for peers when the payment comes back.* A `seq` is an entry's position, so readers would find a hole for each second entry. The outside checks count that as a broken stream.
- *One entry that peers are not shown until it comes back.* By then every subscriber's cursor is past it. The node would be the only one that neither fetches nor announces that payment as it spreads, which names it too.

**Still open.** A cure needs the readers' numbers and the relay's positions to be separate. Nothing is lost, and no other node is late.

**Test.** `KnownIssue.APublicNodeThatIsCutOffAloneHoldsItsOwnPaymentInTime` shows the bug. `SendersDeadline.ANodeThatWasCutOffAloneShows…` is the guard.

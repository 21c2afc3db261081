# A cheat held a home node's honest peers in debt

**Found by.** Not recorded.

**How it showed.** A cheat gave four of a home node's peers 3 MB of third spends each. The node asked for them and declined them. A fifth peer was hostile and answered nothing. The node was then not `ready` for minutes.
With one honest peer in debt and seven silent ones, it got no payment at all.

**Cause.** A peer pays for a body that we decline, and is asked for nothing until it has paid. Debts were forgiven only when over half of the peers ran low. Peers that were useless in another way did not count.

**Fix.** A home node counts the peers that it is level with and that are not in debt. When those are under half, it cancels the debts that declined answers have run up. It does not while a backlog is coming in, which needs the line.
One hostile peer can't bring that about. The cost: while most of a node's peers fail it, a hostile one can send it junk as fast as it asks.

**What no design can fix.** Seven hostile peers may answer every tally, and pretend to hold nothing new. The one honest peer then stays in debt, and the node misses payments for minutes.
It sees the same if the seven are honest and the one is hostile. In that run it must stop fetching, or one peer could cost it far more than 2 GB a day. An id does not say whether its body will be declined.
So one of the two must give way. `KnownIssue.ACheatThatHoldsTheOnlyHonestPeerInDebt…` shows it.

A loan, like [the one for echoes](echo-of-a-busy-wallet.md), would only make the cheat sign more. The argument does rest on today's requests.
One that also named the nonces that the pool has no room for would tell the two runs apart, for third spends at least. That is a new message, and was not built.

**Test.** `LesserAttack.ACheatThatHoldsHonestPeersInDebtLeavesAHomeNodeEnoughOfThem`.

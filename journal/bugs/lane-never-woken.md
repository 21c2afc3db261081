# A home node stopped answering its only peer

**Found by.** The review of `3fb37f5`.

**How it showed.** A home node alone held 4,000 payments that it had acknowledged. It dialled a peer while its wallets went on paying. In some runs it stopped answering that peer for good.
1,885 payments stayed unrelayed, and every node said `ready`.

**Cause.** The peer's requests overdrew its budget, so their lane was put to rest. The next stem had the debt forgiven, since most outbound peers were low.
A review woke only the links that were still in debt.

**Fix.** A credit rises in two places, and both now wake the link's lanes. It costs nothing.

**Test.** `Budget.LanesThatRestedForADebtAreWokenWhenItIsForgiven`.

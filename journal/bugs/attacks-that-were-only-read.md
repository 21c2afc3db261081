# Two attacks that had only been read are real, and open

**Found by.** A reading of the journal at `a106f72f`, which listed four. The full table of declined payments and the refunds [were cured already](admitted-attacks.md).

**How it showed.** A cheat gave each of a home node's eight honest peers 60 kB a second of spends whose nonces that node held twice. Each link then carried about 170 kB a second, or 15 GB a day.
And a public node with no outbound peer had four honest callers, ten silent ones and one that supplied an endless backlog. It was unready in 96 readings of 100. It still relayed, and the nodes that had dialled it stayed `ready`.

**Cause.** When most outbound budgets are low, none is held back, and nothing limits that. A node with only strangers trusts one of them only while no backlog comes.

**Fix.** None. For the first, holding the peers to their budgets would leave all of them in debt, and [honest payments late](held-in-debt.md). Requests and subscriptions would have to name the nonces for which the pool has no room.
For the second, three rules were weighed: a limit on the time, staying `ready` once it is, and a vote of those who answer. Each also calls a node `ready` in the middle of a real backlog, which is a wrong answer in place of a stall. None was built.

**Cost.** None.

**Test.** `KnownIssue.ACheatsThirdSpendsAtMostPeers…` and `KnownIssueOfABacklog.AStrangersEndlessSupply…` are expected to fail.

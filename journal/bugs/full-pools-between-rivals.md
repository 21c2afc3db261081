# Full pools between two rivals are as good as a partition

This is open. No cure was built.

**Found by.** [The check of evidence in full pools](../evidence.md#full-pools). That a count can run too was first shown at `54622ff0`.

**How it shows.** Three full nodes lie between two rivals, and hold neither. Both stay `covered`. If nobody on a shop's side has dialled a full node, its count runs. Both covers end within 10 s of a block that makes room.

**Cause.** Evidence begins where two spends meet, and a full node fetches nothing.

**What is promised.** Neither rival "stays covered beyond promise 2's deadlines, with its clocks and excuses". One of those is that "a backlog that can't fit a node's link in that time, or its pool, may take longer".
That excuses the two covers. "No unpaid sale" excuses only a partition, so the count is a bug.

| weighed | why not |
| --- | --- |
| End every cover while the pool is full | Neither node with a cover is full. |
| End it while any peer is full | The full nodes are inbound there, and any stranger can say so. |
| Let full nodes carry evidence of every spend | Nothing marks the one with a rival, and a piece is larger than its payment. That is only a larger pool. |
| Let them pass questions on | Nothing proves a question, so strangers could use up any quota for nothing. |

**Test.** `KnownIssue.RivalsWithOnlyFullPools…`.

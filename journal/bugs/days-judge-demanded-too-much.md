# The day's judge demanded three things that no promise gives

**Found by.** [The third run of a day](../outside-checks/a-second-day.md#a-third-run-on-six-cores-with-a-higher-priority), whose record was not kept.

**How it showed.** It flagged 3,003 late deliveries, 237 that never came, nine looks at a node that was not `watching`, four `safe` events and 28 `queue-full`.
Shorter runs at `749faea0` showed all but the last again. Three nodes were killed, paused and cut off for hours, and got their blocks back one by one. Two of the runs also cut a shop off with one public node, twice for 12 minutes.

| run | late | never came | not `watching` | `safe` | flags of the mended judge |
| --- | --- | --- | --- | --- | --- |
| 3.3 hours | 7,290 | 139 | 3 | | Its record lacks `catching_up`. |
| 2.6 hours, on two shared cores, judged by the old one at 2.5 | 4,181 | 229 | 11 | 31 | 651 |
| 2.6 hours | 4,654 | 0 | 0 | 28 | 0 |

**Cause.** The judge was wrong in each case, by [the promises'](../../docs/interfaces.md) words at `a106f72f`.

| flag | what happened | the promise |
| --- | --- | --- |
| Late, or never came | The chain had confirmed every one of those 16,493 before the node returned. The node fetches such a payment when it gets its block, in the first and third runs within 12 s. Replaying three hours took the recorder 5 true seconds, which were 200 to the node, and some payments expired meanwhile. | "Promises 1 and 2 end for a transaction when it expires or the chain settles it" |
| Not `watching` | That replay was still going on. | "The ledger is current from the first block that comes after the node last became `ready`, unless that block says `catching_up`." |
| `safe` | The five pools with the rival were across the cut. | "Most honest nodes on this node's side then held no rival" |

**Fix.** A payment that was confirmed before a node's 30 s began is due 30 s after the node is given its block. That still asks more than the promise does.
A node need not be `watching` while its last block said `catching_up`. `safe` is judged on the shop's side, and more strictly: by most of its pools, where it took five of seven.

The 651 were such payments too, at the node that had been cut off and lacked 8,900 ids. They were up to about half a true second past the grace. That did not recur on three cores, and was not traced further.

**The refusals.** The log of the day has four of the 28, and each came 0.9 to 1.4 s after its request. A node refuses what it has not saved in 0.85 s, which there is 21 true milliseconds.
`--grace` was meant to excuse that, but knew only one of the two messages. Going by the wait too was tried and undone, since a second reader found that it excused any slow `queue-full`. So those still count.
That reader found the other three rules as strict as the promises, but for `safe` in a cut's first 10 s, where the side is narrowed too soon.

**Cost.** A record from before this change can't be judged again.

**Test.** tests/process/test_day_judge.py.

# A cheat with many accounts parted a shop from an honest peer

**Found by.** Not recorded.

**How it showed.** A cheat with 20,000 funded accounts sent expired rivals to one honest public node, once a minute. The home nodes that dialled it dropped it.

**Cause.** Each rival made that node send a doubt, and later withdraw it. That cost more than a home node allows a link, and the home node had no way to slow it down.

**Fix.** Doubts have flow control. A node asks for 4,096 at a time, and only when the link's budget can pay. A peer that falls behind keeps its link and relays as usual, but vouches for nothing until it has caught up.
If half of the peers are behind at once, honest sales would stop. Each then gets a window free, all at the pace of the slowest, so a hostile minority gains no flood by it.

Simply making doubts free would let one hostile peer flood a home line. Pacing them at the sender would let a cheat stop honest sales everywhere.

The cost is in availability. A cheat who keeps a minority of a shop's peers behind leaves less room for hostile or slow ones among the rest.
A public node also keeps up to 262,144 withdrawals for a reader that is behind. On the wire, a repeated `GetDoubts` now renews the window, where it began the list again.

**A flood by free windows.** If half of a node's outbound peers were hostile, they set the pace themselves, and could fill its line without being dropped. Yet one honest peer should be enough for the first four promises.
Free windows now take 14 Mbit/s at most, between all peers. That lets each of eight raise and withdraw, in a minute, as many doubts as a node keeps.

**Left open.** A hostile minority that vouches for nothing can stop honest sales, together with a cheat who keeps one or two honest peers behind. No window is free then.
Two cures were built and run. Each passed that test, and neither was kept.

| free windows if | a hostile peer that doubts the sale, and is not deaf | two hostile peers of five that flood |
| --- | --- | --- |
| half of the peers wait, as now | stops it | get nothing free |
| half wait or are deaf | stops it | get 14 Mbit/s, while one other peer is deaf |
| any peer waits | does not stop it | get 14 Mbit/s |

That is 150 GB a day on a home line, which is worse than a sale that waits for its block. A node can't tell an honest peer that has many doubts from a hostile one that makes them up.
A cure would have to make doubts cheaper, for example by holding withdrawals back from a reader that is behind. That was not built.
`KnownIssue.ACheatWithManyAccountsAndAHostileMinority...` shows it.

**Test.** `CheatWithManyAccounts` and `Vouching.HostilePeersThatShareHalfOfTheSlots...` in tests/watch/vouching_test.cpp.

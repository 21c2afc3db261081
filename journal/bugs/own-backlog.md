# A sender's own backlog gets its wallets refused

This is open. It breaks R19 and R4. No payment is lost.

**Found by.** A tester of the core.

**How it showed.** A node acknowledged 48,000 payments while it was cut off. That is two minutes of the whole network's normal load. Its line had no cap, and its wallets went on at 200 a second.
After the heal, up to 2,240 got `503 queue-full`, for up to 15 s. The fewer cores the nodes had, the longer it lasted.
In two of the tester's six runs at a home node, about 40 fresh payments were also late, and took up to 15 s. In four later runs the slowest took 6.9 s.

The simulator shows it too. One home node takes 400 payments a second, and is cut off:

| cut | upload, Mbit/s | seeds | refused in a run | the slowest of the backlog, after the heal |
| --- | --- | --- | --- | --- |
| 15 s | 5 | 1 to 3 | 0 | 6.4 s |
| 30 s | 5 | 1 to 3 | about 1,000 | 10.4 s |
| 40 s | 5 | 1 to 3 | about 1,500 | 13.0 s |
| 120 s | 25 | 1 | 1,162 | in time |
| 120 s | 200 | 1 | 2 | in time |

**Cause.** After the cut of 40 s the backlog barely fits. The first link is back after 0.3 s, the node waits 1.7 s for its usual hop, and 5 MB then fill the upload for 8 s. The last are 0.7 s late.
Nothing is sent twice, and the sender [launches none](backlog-launched-by-its-sender.md). A shorter wait would show the payments to further hops.
A fresh payment would only add to that queue, so it is refused. [A backlog that fits](refused-after-a-heal.md) no longer gets modest wallets refused, and that page has three more attempts. The table is from before both changes.

**What was tried.** We ignored `congested` for 10 s after the first link returns. Nothing was refused then, but more was late. After the cut of 40 s the slowest payment took 14.3 s, and not 13.0.
On the first seed 3,344 were late, and not 2,240. A refused wallet knows to try again, and a late one knows nothing, so this was not kept.

A cure might feed the backlog into the queues little by little, behind fresh payments. That changes the sender's deadline and what its first hops see, so it needs the privacy runs. It was not tried.

**Test.** Both are named `test_a_senders_own_backlog…`, and are expected to fail. The one in tests/known_issues/test_simulated.py has the cut of 40 s. The one in slow.py has the tester's run on real nodes.

# A slow stop, and four other finds in running a node

**Found by.** A tester of operations, on real nodes. None of them loses data.

**A stop took over a second.** It took 2.0 s while a client left its answers unread, and 2.1 to 3.5 s during a snapshot of 211 MiB. Otherwise it takes 0.1 s.
Both were the time that the HTTP server gives the answers that it owes (`kLongestStop`). A shorter one would cut off slow wallets. So now an answer that has lain unread for a second is no longer owed,
and a block that is under way gets `503` at once. Stopped at five moments of such a snapshot, a node took 0.03 to 1.0 s, where it took 1.4 to 2.1. What is left is the parser, which can't be interrupted.
`test_a_stop_takes_about_a_second…`, in tests/known_issues/slow.py, shows the first.

**A sector that can't be read stops every start,** even in a spare file, and the manual gave no remedy. The node mends only what it can read. [The manual](../../docs/operators/operating.md#trouble) now says what to do, and also for a damaged `format` file.
The node is unchanged, and the remedy for a sector was not tried on a failing disk.

**With `--proxy`, a seed that is given by name yields no peers on a loopback network.** That follows from a rule: such a seed may be anywhere, so the node believes no local address from it (`may_share`).
Or a seed could make nodes dial into their own networks. The rule stays, and [the manual](../../docs/operators/node.md) now has it.

**After an upgrade from the first format, a fork did not take back `replaced`.** That has gone, most likely with [another fix](upgrade-took-back-replaced.md). The random run that showed it fails on `9aecbae1`, and passed three times on `70e6b6f5`.

**An older version calls a sound ledger damaged,** if it holds a snapshot of one block, and advises removing it. The record changed, and the format's number did not. The newer version still opens the folder.
The node is unchanged, and [the manual](../../docs/operators/operating.md#upgrading) now warns of it.

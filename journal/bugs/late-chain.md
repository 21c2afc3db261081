# Payments were late at a node whose chain's software started late

**Found by.** The swarm, by `3fb37f5`. The review of `3fb37f5` traced it.

**How it showed.** In `swarm --shops`, the chain's software began to post blocks 10 to 13 s after its node. Payments reached that node only then. The seeds were 701053, 702167, 703949 and 708995.

**Cause.** In the first three, the node's old ledger still counted confirmed spends against an honest payer's cap. In the last, a wiped node had declined every payment, and had to fetch them all again after its first block.

**Fix.** From a start or a freeze until the next block, the cap keeps out no nonce that a run of the smallest payments could reach. The balance still applies, and cover and wallets keep the strict cap.
A cheat gains no room by it, since it could always send its high nonces first. Higher nonces have [a cap of their own](cap-of-an-old-ledger.md).

A node with no ledger keeps up to 2,048 bodies that its outbound peers sent, outside the pool. It keeps as many from inbound peers, since those may be its only honest ones. It takes them as soon as a block funds them, and shows or forwards none before. That costs 4 MB at most.
At first it forgot those bodies when their peer left, and had to fetch them again (seeds 9210135 and 9210242). Now what an outbound peer sent outlasts its link.

A payment that was confirmed while the node was away is fetched after its block. That waited 2 s, in case the block had overtaken it (seed 800361).
The first blocks of a chain that starts late are old, so their payments are now asked for at once. At worst, a payment of the newest one comes twice.

**Left open.** A node with no ledger can't tell a funded payment from an unfunded one, so the third promise forbids it to take either.
Its peers' word is no help. Say that seven of its eight peers hold a payment. They may be hostile, and the payment unfunded. Or the eighth may withhold a good one. The promises cover both runs, and the node sees the same in each.

| seeds | what was traced |
| --- | --- |
| 11100237, 12100860, 12109711 | A wiped node fails again before its first block, and that block comes after the deadline. The node takes the payment within 20 ms of it. The judge excuses only the first wait after a wipe. |
| 12102793 | The first block comes 10 ms before the deadline. Checking the kept bodies takes 14 ms. |
| 707743, 800066 | No running public node has a ledger, so none may pass the payment on. |

Seed 708652 was of another kind, and [is fixed](peers-without-a-ledger.md).

**Test.** `LateChain` in tests/watch/vouching_test.cpp, `MissedPayments.AreAskedForAtOnceIfTheChainStartsLate...`, and `SwarmFinding.PaymentsAreInTimeAtANodeWhoseChainStartsLate`. Also `SwarmFinding.ANodeWithNoLedgerNeedsNoSecondFetch…`.

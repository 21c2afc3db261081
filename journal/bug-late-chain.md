# Payments were late at a node whose chain's software started late

**Found by.** The swarm, before this round. The review of `3fb37f5` traced it.

**How it showed.** In `swarm --shops`, the chain's software began to post blocks 10 to 13 s after its node. Payments reached that node only then. The seeds were 701053, 702167, 703949 and 708995.

**Cause.** In the first three, the node's old ledger still counted confirmed spends against an honest payer's cap. In the last, a wiped node had declined every payment, and had to fetch them all again after its first block.

**Fix.** From a start or a freeze until the next block, the cap keeps out no nonce that a run of the smallest payments could reach. The balance still applies, and cover and wallets keep the strict cap.
A cheat gains no room by it, since it could always send its high nonces first. A payer that has used more nonces than that since the node's last block still waits for the block.

A node with no ledger keeps up to 2,048 bodies that its outbound peers sent, outside the pool. It keeps as many from inbound peers, since those may be its only honest ones. It takes them as soon as a block funds them, and shows or forwards none before. That costs 4 MB at most.

A payment that was confirmed while the node was away is fetched after its block. That waited 2 s, in case the block had overtaken it (seed 800361).
The first blocks of a chain that starts late are old, so their payments are now asked for at once. At worst, a payment of the newest one comes twice.

**Left open.** A node with no ledger can't tell a funded payment from an unfunded one, so the third promise forbids it to take either. Seed 707743 needs that.
A node whose peers are all in that state waits too, as in seed 800066. Seed 708652 seems to be of that kind: its payments come 0.1 s after the public nodes' chains start. It would have to look for other peers, and that was not built.

**Test.** `LateChain` in tests/watch/vouching_test.cpp, `MissedPayments.AreAskedForAtOnceIfTheChainStartsLate...`, and `SwarmFinding.PaymentsAreInTimeAtANodeWhoseChainStartsLate`.

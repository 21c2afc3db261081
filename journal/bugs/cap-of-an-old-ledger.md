# An old ledger held honest payers to a cap that they had not reached

**Found by.** The swarm: `--shops` seeds 7202779 and 12104616, and 12100144 with `--edges`.

**How it showed.** Payments were up to 1.3 s late. Each came just after a block that had been missing for over 10 s.

**Cause.** The chain had confirmed a payer's earlier spends, but the node still counted them against the cap. [An earlier fix](late-chain.md) loosened the cap, and had two holes.

- It reached only as many nonces as the smallest payments could fill the cap with. The payers in the first two seeds were at that nonce or beyond it.
- It held only after a start or a freeze. In the third seed a partition kept blocks from nodes that stayed up. They all declined the payment, and its sender shelved it.

**Fix.** While the ledger may lag, the nonces beyond that reach have a cap of their own. And a ledger may also lag once a block is overdue, by 5 s more than the last one took.
The node then asks again for what it has declined, and takes its own payments off the shelf.

**Cost.** A cheat gains no room, since it could always send a cap's worth of high nonces first. On a chain whose blocks come at very uneven times, pools will often take such a surplus in any order.

**What is left.** A payer that gets more than those two allowances confirmed while a node hears of no block waits for that block. The node can't tell it from a cheat, and must bound what a cheat makes it hold.

**Test.** `LateChain.NoncesBeyondAnyRun…` and `LateChain.ANodeFetchesWhatItDeclined…`. `SwarmFinding.AnOldLedgerKeepsNoHighNonceOut` and `SwarmFinding.APaymentIsInTimeThoughNoNodeHearsOfBlocks` run the seeds.

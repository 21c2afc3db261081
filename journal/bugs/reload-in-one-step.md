# A clock that was put right froze a full node

**Found by.** Already known at `3fb37f5`.

**How it showed.** A node started with a fast clock, and set its whole pool aside. When the clock was put right, it read every entry and every body again in one step. With a full pool that takes seconds, in which it answered nobody.

**Cause.** The table of open entries and the policy could be rebuilt only at once.

**Fix.** Both are now rebuilt a few milliseconds at a time. Until that is done the policy knows only some of each payer's spends, so it must judge nothing.
The pool takes nothing new from peers, nothing is `covered`, and the node is not `ready`. Wallets get `503 queue-full` at once. Whole tallies then find what was turned away.
A chain's own policy gets this only if its `reload` leaves the reading to `work`.

**What is left.** Those refusals are needless. To avoid them, the node would have to find one payer's spends without reading the pool, and no index does that. `KnownIssue.AClockThatIsPutBackSoonAfterAStartGetsNoWalletRefused` shows it.
The pool's own index still takes its entries back in one step. That reads no disk, and took 0.07 s for 400,000 entries. Doing that in steps would leave entries present that the log counts as expired, and a short disk could then delete them.

**Test.** `LesserAttack.AClockThatIsPutBackSoonAfterAStartHoldsUpNoWallet` and `LesserAttack.ANodeThatReloadsItsPoolInSteps…`.

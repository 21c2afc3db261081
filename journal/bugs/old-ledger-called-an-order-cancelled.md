# An old ledger had a paid order called cancelled

**Found by.** An outside check of the clients at `54622ff0`.

**How it showed.** A spare had stopped on a branch that confirmed the cancellation. The wallet had since seen the payment confirmed. At that spare it said that the order was cancelled, and advised a new one.

**Cause.** Any node's `confirmed` replaced what the wallet had noted.

**Fix.** A ledger that may be old overrules no outcome, and shows no cancellation. The call fails with `ledger-behind`.
The first form guarded only confirmations, and demanded `watching`. An outside check at `9085b620` had a `replaced` overruled, and a `cancel` fail at a node that only lacked peers. The status's `chain.current` now does too.

**Cost.** Such a call has to wait for the node's blocks.

**Test.** `test_an_old_ledger_on_a_lost_branch…` and `test_only_a_current_ledger_confirms…`.

# An old ledger had a paid order called cancelled

**Found by.** An outside check of the clients at `54622ff0`.

**How it showed.** A spare had stopped on a branch that confirmed the cancellation. The wallet had since seen the payment confirmed. At that spare it said that the order was cancelled, and advised a new one.

**Cause.** Any node's `confirmed` replaced what the wallet had noted.

**Fix.** A ledger that may be old overrules no outcome, and shows no cancellation. The call fails with `ledger-behind`.
The first form guarded only confirmations, and demanded `watching`. An outside check at `9085b620` had a `replaced` overruled, and a `cancel` fail at a node that only lacked peers. A ledger that says `current` now does too.
A check at `96436352` found three more calls that believed such a ledger: `pay` of an order whose cancellation had won, a `cancel` that was waiting or had `saved`, and `wait_until_safe` of a sale that was `replaced` there.
So the rule was turned round. An old ledger's word counts only where every branch bears it out: a live payment with no rival is confirmed or on its way.
A check of that put two nodes behind a round-robin proxy. The current one answered each question about the ledger, and the old one each lookup. So a lookup now says itself if its ledger is old, and examples/wallet.py goes by that too.

**Cost.** Such a call has to wait for the node's blocks.

**Test.** `test_an_old_ledger_on_a_lost_branch…` (two), `test_only_a_current_ledger_confirms…`, `test_a_cancellation_that_only_an_old_ledger…`, `test_no_other_answer_vouches…` and `test_a_sale_that_only_an_old_ledger_calls_replaced…`.

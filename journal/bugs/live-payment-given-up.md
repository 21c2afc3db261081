# `wallet pay` offered to give up a payment that was still in the pool

**Found by.** An outside check of the wallets at `a106f72f`.

**How it showed.** `pay` and `cancel` both failed. The next `pay` advised `--give-up`, and the chain confirmed both payments.

**Cause.** A signed cancellation counted as the payment's end.

**Fix.** One test decides who may give up: every spend of the order is over, or has lost its nonce at the user's own node.

**Cost.** The clients' `give_up` now asks the backend.

**Test.** `test_a_payment_whose_cancellation_was_lost…`.

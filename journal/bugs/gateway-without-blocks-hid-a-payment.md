# A gateway that got no blocks hid a payment, with no gap

**Found by.** An outside check of the clients at `831a808e`.

**How it showed.** Its chain stopped posting, and a newly funded payer paid a light wallet. The wallet heard of neither the payment nor a gap.

**Cause.** The gateway declined the payment by its old ledger. It reported a gap only for being long not `ready`.

**Fix.** An old ledger counts alike.

**Cost.** While the chain is halted for over `--block-timeout`, wallets get a gap every four minutes.

**Test.** `test_a_payee_is_told_of_a_gap_when_the_gateway_has_long_had_no_block`.

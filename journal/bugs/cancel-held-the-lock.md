# The clients' `cancel` blocked their wallet for up to two minutes

**Found by.** A comparison of the three wallets' code at `a106f72f`.

**How it showed.** Every other call waited for the cancellation's block.

**Cause.** It waited with the book locked.

**Fix.** It locks to sign and send, and again to save the outcome.

**Cost.** None.

**Test.** `test_other_calls_go_on_while…`.

# An upgraded outbox did not note its branch

**Found by.** [An outside check of the store's fixes](../outside-checks/store-and-proxy-fixes.md) at `d4c84f5b`. `749faea0` has it too.

**How it showed.** `a106f72f` had settled an own payment. The folder was upgraded and copied, and a fork dropped that block. With the copied outbox put back, the payment was `confirmed` or `replaced` again.

**Cause.** [The note of the branch](log-that-lacked-a-fork.md) was written only with a new verdict, or after a crash.

**Fix.** A start also writes it if the outbox has verdicts and no note.

**Test.** `test_nor_does_an_outbox_whose_confirmations_are_all_from_before_an_upgrade`.

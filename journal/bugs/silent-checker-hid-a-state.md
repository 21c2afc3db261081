# A checker that was down hid what two other gateways said

**Found by.** An outside check of the wallets at `a106f72f`.

**How it showed.** A confirmed payment was "not listed", and `cancel` never succeeded.

**Cause.** Silence counted as `unknown`.

**Fix.** Gateways are asked in turn until two agree. If too few answer, the call fails.

**Cost.** The stand-in sees a prefix whenever the first two disagree.

**Test.** `test_a_checker_cannot_hide…`.

# A checker's `429` turned confirmed payments into `unknown`

**Found by.** An outside check of the wallets at `a106f72f`.

**How it showed.** A plain loop over 80 ids got about 18 wrong.

**Cause.** The refusal counted as "not listed".

**Fix.** A request waits out `Retry-After` for up to 10 s. After that it is [silence](silent-checker-hid-a-state.md).

**Cost.** A gateway can hold up each request for that long.

**Test.** `test_a_checker_cannot_hide…`.

# `wallet new` on a full disk left half a file

**Found by.** An outside check of the clients at `54622ff0`.

**How it showed.** By reading: the next `wallet new` refused to overwrite that file, which had no whole key.

**Cause.** Nothing removed it after the failed write.

**Fix.** The command removes the file that it has just made.

**Cost.** None.

**Test.** `test_a_wallet_that_could_not_be_written…`.

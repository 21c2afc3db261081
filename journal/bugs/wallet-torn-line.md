# One torn line stopped a wallet for good

**Found by.** The review of `3fb37f5`.

**How it showed.** After a full disk cut one write short, none of the wallet's payments was confirmed again.

**Cause.** A torn line counted as a use of the next nonce, with no expiry.

**Fix.** A torn line uses no nonce. That is safe, since a payment is sent only after its whole line is synced. It costs nothing.

**Test.** `Nonces.ALineThatIsCutShortAnywhereLeavesNoGap`, and `test_a_write_that_was_cut_short_leaves_no_gap` in tests/process/test_paying_once.py.

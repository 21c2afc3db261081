# Dropping `--fee` paid an order twice

**Found by.** An outside check of the wallets at `a106f72f`.

**How it showed.** A payment was stuck. The same command without `--fee`, or with a higher `--max-fee`, paid again.

**Cause.** Only another `--fee` counted as a correction.

**Fix.** Any equal order is refused while the last may yet be confirmed. The file also keeps both flags, so a change of either is refused even if a block has just come. Comparing the fees themselves would have refused plain repeats whenever the suggestion moved.

**Cost.** Such a repeat needs `--again` or an id.

**Test.** `test_other_fee_flags_make_no_new_order…`.

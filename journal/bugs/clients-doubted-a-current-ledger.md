# The clients said `ledger-behind` at a ledger that was current

**Found by.** A comparison of the three wallets at `2f51fccb`.

**How it showed.** A payer could not afford an order, at a node that had its blocks but no peers. The command line said `unfunded`. The clients said `ledger-behind`, so a program tried again in vain.

**Cause.** Their check of the funds still went by `watching`, and not by `current`.

**Fix.** It uses the same test as all their other final words.

**Test.** `test_only_a_current_ledger_says_unfunded…`, for all three wallets.

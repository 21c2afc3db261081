# A newline in the payee made Python pay at every retry

**Found by.** An outside check of the wallets at `a106f72f`.

**How it showed.** A payee came from a line of a file. After a lost answer, the retry paid again.

**Cause.** Orders were compared by the caller's text, while signing skipped white space.

**Fix.** Terms are parsed to bytes once, before anything is compared. Refusing white space would have broken programs that work.

**Cost.** None.

**Test.** `test_white_space_in_a_payee…`.

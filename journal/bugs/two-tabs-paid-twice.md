# Two tabs paid the same unfinished orders twice

**Found by.** An outside check of the wallets at `a106f72f`.

**How it showed.** Two tabs or programs listed the unfinished orders, and gave each to `pay`. Two of three were paid twice.

**Cause.** The first finished an order. To the second, an equal call was then a new one.

**Fix.** `unfinished()` gives each order's id, which the caller passes back. For programs that don't, a `Wallet` remembers what it has listed, and an equal call means that order. Holding the lock from the list to the last payment would have needed a new call.

**Cost.** A program that lists an order and never finishes it, while another does, gets that payment for its next equal order without an id.

**Test.** `test_two_programs_that_list…` and `test_tabs_that_load_together…`.

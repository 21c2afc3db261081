# `wallet pay` signed behind a payment that no block could take

**Found by.** An outside check of the clients at `54622ff0`.

**How it showed.** A fork took back incoming money, and an open payment was set aside. The command signed a small order behind it, and said that it was paid.

**Cause.** At its own node it left the check of funds to that node, which counts nothing that is set aside.

**Fix.** It checks that the balance covers the new payment and all earlier ones, as the clients did.

**Cost.** None.

**Test.** `test_nothing_is_signed_behind_a_payment…`.

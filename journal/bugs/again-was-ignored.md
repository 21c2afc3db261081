# `again` was ignored beside an unfinished order

**Found by.** A comparison of the three wallets' code at `a106f72f`.

**How it showed.** Two orders became one payment, and both calls succeeded.

**Cause.** Any equal call resumed the unfinished order.

**Fix.** An order records whether `again` made it. Such a call resumes only such an order. If it always made a new one, its own retry would pay twice. Beside any other unfinished order it [is refused](again-after-a-doubt-paid-twice.md).

**Cost.** Two equal calls with `again`, of which the first failed, still count as one. They need ids.

**Test.** `test_again_may_be_a_retry…`.

# The web wallet took an order for a retry, and did not say so

**Found by.** An outside check of the clients at `54622ff0`.

**How it showed.** An order failed in one tab, and another tab finished it. An equal order in the first tab then got "Sent", though nothing new was.

**Cause.** The page must take it for the retry, or it could pay twice. But its notice was that of a new order.

**Fix.** The notice says that it was taken for the earlier try, and how to pay again.

**Cost.** None.

**Test.** `test_tabs_that_load_together…`.

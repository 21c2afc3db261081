# After `unfinished()`, a call without an id took an order that had one

**Found by.** An outside check of the clients at `831a808e`.

**How it showed.** Two equal orders both succeeded, and one was paid.

**Cause.** A listed order was resumed by any equal call, so that programs which pass back only its terms would finish it.

**Fix.** If the order has its caller's id, such a call is refused until that order is finished. Making a new order instead would pay twice in a program that forgets to pass the id back.

**Cost.** A needless refusal, if two orders were meant.

**Test.** `test_a_listed_order_that_has_an_id…`.

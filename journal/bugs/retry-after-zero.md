# The Python client did not pause at `Retry-After: 0`

**Found by.** An outside check at `a106f72f`, which started from other projects' bugs.

**How it showed.** It made 2,315 connections in 2 s to a busy proxy.

**Cause.** It took the header as it came.

**Fix.** It pauses for a second at least.

**Cost.** None.

**Test.** `test_it_pauses_even_at_retry_after_0…`.

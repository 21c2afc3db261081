# A forked worker kept the Python wallet's lock

**Found by.** An outside check of the clients at `54622ff0`.

**How it showed.** A `multiprocessing.Pool` started while a thread was in `pay`. Each later call hung.

**Cause.** The wallet only closed its descriptor, and the workers had copies.

**Fix.** It unlocks the file first.

**Cost.** None.

**Test.** `test_a_process_that_is_forked…`.
